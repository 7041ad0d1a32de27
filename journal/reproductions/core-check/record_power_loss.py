#!/usr/bin/env python3
"""Extends record.py with power losses, frozen disks and continuous membership changes.

Each disk is a file system on a loop device. A power loss shuts it down without a flush, so unsynced writes are lost.
Environment: FILE_SYSTEM (ext4 or xfs), WITNESS=1, PARTITIONS_PER_NODE, and MAX_NODES, which starts the membership changes.
"""

import fcntl
import os
import random
import signal
import struct
import subprocess
import threading
import time

import record
from record import BASE_PORT, LAUNCHER, NODE_GROUP_ID, get_host, log_message, send_request

FILE_SYSTEM = os.environ.get("FILE_SYSTEM", "ext4")
HAS_WITNESS = os.environ.get("WITNESS") == "1"
MAX_NODES = int(os.environ.get("MAX_NODES", "0"))
PARTITIONS_PER_NODE = int(os.environ.get("PARTITIONS_PER_NODE", "4"))
SHUTDOWN_IOCTL, NO_LOG_FLUSH = 0x8004587D, 2
record.MAX_NODE_COUNT = 32


def run_command(*command):
    subprocess.run(command, check=True)


def require_loop_mount(path):
    if os.major(os.stat(path).st_dev) != 7 or not os.path.ismount(path):
        raise RuntimeError(f"path={path} is not the mount of a loop device")


class PowerLossCluster(record.Cluster):
    def list_disks(self, node):
        return [f"disk{node}", f"witness{node}"][:1 + HAS_WITNESS]

    def start_node(self, node, has_new_mount=False):
        if not os.path.exists("images"):
            os.mkdir("images")
            run_command("mount", "-t", "tmpfs", "-o", "size=20g", "tmpfs", "images")
        for disk in self.list_disks(node):
            if not os.path.exists(disk):
                os.mkdir(disk)
                run_command("truncate", "-s", "6G", f"images/{disk}")
                run_command(f"mkfs.{FILE_SYSTEM}", "-q", f"images/{disk}")
                run_command("mount", "-o", "loop", f"images/{disk}", disk)
        process = self.start_process(f"node{node}", [
            LAUNCHER, "-J-Xmx768m", f"-J-Djava.io.tmpdir={os.getcwd()}/tmp", *os.environ.get("NODE_JVM_OPTIONS", "").split(),
            "server", f"--name=node{node}", f"--data-dir=disk{node}/data", f"--listen={get_host(node)}", f"--port={BASE_PORT}",
            f"--zone=zone{node % self.options.zones}", "--seeds=" + ",".join(f"{get_host(seed)}:{BASE_PORT + 2}" for seed in range(3)),
            "--credentials=secrets/node", "--warm-up=0s", *self.options.node_option,
            *([f"--witness-dir=witness{node}/data"] if HAS_WITNESS else [])], NODE_GROUP_ID + node)
        self.nodes = {**self.nodes, node: process}

    def call_api(self, method, path, body=None):
        if path == "/v1/cluster/init":
            body["partitionCount"] = PARTITIONS_PER_NODE * self.options.nodes
        return super().call_api(method, path, body)

    def cut_power(self, nodes):
        disks = [disk for node in nodes for disk in self.list_disks(node)]
        for node in nodes:
            self.nodes[node].send_signal(signal.SIGKILL)
        for disk in disks:
            require_loop_mount(disk)
            descriptor = os.open(disk, os.O_RDONLY)
            fcntl.ioctl(descriptor, SHUTDOWN_IOCTL, struct.pack("I", NO_LOG_FLUSH))
            os.close(descriptor)
        self.stop_nodes(nodes)
        for disk in disks:
            run_command("umount", disk)
            run_command("mount", "-o", "loop", f"images/{disk}", disk)

    def change_membership(self):
        """Starts a join or a drain if no split is due, and returns during a move or split."""
        deadline = time.monotonic() + 10
        status = self.call_api("GET", "/v1/cluster")
        partition_count = len(status["partitions"])
        draining = [node for node in status["nodes"] if node["state"] == "draining"]
        if draining:
            if draining[0]["replicaCount"] == 0 or self.random.random() < 0.3:
                self.call_api("POST", f"/v1/cluster/nodes/{draining[0]['name']}/activate", {})
        elif partition_count >= len(self.nodes) * PARTITIONS_PER_NODE:
            if len(self.nodes) >= MAX_NODES:
                self.call_api("POST", f"/v1/cluster/nodes/node{self.random.choice(list(self.nodes))}/drain", {})
            for node in range(len(self.nodes), min(MAX_NODES, len(self.nodes) + 3)):
                self.start_node(node)
        while time.monotonic() < deadline:
            partitions = self.call_api("GET", "/v1/cluster")["partitions"]
            is_splitting = len(partitions) > partition_count
            if is_splitting or any(len(partition["inSyncNodeIds"]) > self.options.replicas for partition in partitions):
                log_message(f"  during a {'split' if is_splitting else 'move'}, partitions={len(partitions)}")
                time.sleep(self.random.random() * 1.4)
                return
            time.sleep(0.1)

    def inject_missed_split(self):
        """A follower misses a split, and returns after its removal from the parent, while the child has no majority."""
        def list_partitions():
            return self.call_api("GET", "/v1/cluster")["partitions"]

        for node in range(len(self.nodes), MAX_NODES):
            self.start_node(node)
        partition_count, deadline = len(list_partitions()), time.monotonic() + 40
        while len(partitions := list_partitions()) <= partition_count:
            if time.monotonic() > deadline:
                return "no split"
            time.sleep(0.05)
        status = self.call_api("GET", "/v1/cluster")
        nodes_by_id = {node["id"]: int(node["name"][4:]) for node in status["nodes"]}
        child = max(partitions, key=lambda partition: partition["id"])
        parent = partitions[partitions.index(child) - 1]
        follower_id = parent["replicaNodeIds"][-1]
        self.cut_power([nodes_by_id[follower_id]])
        deadline = time.monotonic() + 25
        while follower_id in parent["replicaNodeIds"] and time.monotonic() < deadline:
            time.sleep(0.1)
            status = self.call_api("GET", "/v1/cluster")
            by_id = {partition["id"]: partition for partition in status["partitions"]}
            parent, child = by_id[parent["id"]], by_id[child["id"]]
        victim_ids = sorted(set(child["replicaNodeIds"]) - {follower_id},
                            key=lambda node_id: (node_id in parent["replicaNodeIds"], node_id in status["controller"]["replicaNodeIds"]))
        victims = [nodes_by_id[node_id] for node_id in victim_ids[:1 if follower_id in child["replicaNodeIds"] else 2]]
        log_message(f"missed-split follower_id={follower_id} parent={parent['replicaNodeIds']} child={child['replicaNodeIds']} nodes={victims}")
        self.cut_power(victims)
        time.sleep(9)
        for nodes in ([nodes_by_id[follower_id]], victims):
            for node in nodes:
                self.start_node(node)
            self.wait_until_live(nodes)
            time.sleep(0 if nodes is victims else 3)
        return f"missed-split nodes={victims}"

    def inject_full_disk(self, nodes):
        """Fills the disks during a surge, cuts the power, and starts the nodes before and after freeing the space."""
        log_message(f"fill nodes={nodes}")
        surge = self.start_java("surge", 3000, 40_000)
        time.sleep(self.random.uniform(2, 4))
        for node in nodes:
            require_loop_mount(f"disk{node}")
            with open(f"disk{node}/filler", "wb") as filler:
                offset, size = 0, 1 << 30
                while size >= 4096:
                    try:
                        os.posix_fallocate(filler.fileno(), offset, size)
                        offset += size
                    except OSError:
                        size //= 2
        for is_last_start in (False, True):
            time.sleep(3)
            self.random.choice([self.cut_power, self.stop_nodes])(nodes)
            for node in nodes:
                path = f"disk{node}/filler"
                if os.path.exists(path):
                    os.truncate(path, 0 if is_last_start else max(0, os.path.getsize(path) - self.random.choice([0, 15, 17, 40]) * 2**20))
                self.start_node(node)
        self.wait_until_live(nodes)
        surge.wait()
        return f"fill nodes={nodes}"

    def inject_fault(self, fault):
        if fault == "missed-split":
            return self.inject_missed_split()
        if fault.startswith("fill"):
            return self.inject_full_disk(list(self.nodes) if fault == "fill-all" else self.random.sample(list(self.nodes), self.tolerance))
        if MAX_NODES:
            self.change_membership()
        action = fault.split("-")[0]
        if action not in ("power", "freeze"):
            return super().inject_fault(fault)
        nodes = self.random.sample(list(self.nodes), self.tolerance)
        if fault.endswith("-all"):
            nodes = list(self.nodes)
        elif fault.endswith("-majority"):
            nodes = self.random.sample(list(self.nodes), len(self.nodes) // 2 + 1)
        elif fault.endswith("-zone"):
            nodes = [node for node in self.nodes if node % self.options.zones == nodes[0] % self.options.zones]
        seconds = self.random.choice([0.2, 1.2, 3, 7])
        log_message(f"{fault} nodes={nodes} seconds={seconds}")
        if action == "freeze":
            for node in nodes:
                require_loop_mount(f"disk{node}")
            try:
                for node in nodes:
                    run_command("fsfreeze", "-f", f"disk{node}")
                time.sleep(seconds + 1)
                if "surge" in fault:
                    self.start_java("surge", 10_000, 90_000).wait()
            finally:
                for node in nodes:
                    run_command("fsfreeze", "-u", f"disk{node}")
            return f"{fault} nodes={nodes} seconds={seconds}"
        surge = None
        if "surge" in fault:
            surge = self.start_java("surge", 5000, 40_000)
            time.sleep(self.random.uniform(3, 6))
        if "lag" in fault:
            lagging = nodes[:self.tolerance]
            self.stop_nodes(lagging)
            self.start_java("surge", 4000, 90_000).wait()
            for node in lagging:
                self.start_node(node)
            self.wait_until_live(lagging)
            time.sleep(self.random.random() * 1.5)
        for remaining_count in reversed(range(4 if "loop" in fault else 1)):
            self.cut_power(nodes)
            time.sleep(0 if remaining_count else seconds)
            for node in nodes:
                self.start_node(node)
            time.sleep(self.random.uniform(0.5, 4) if remaining_count else 0)
        self.wait_until_live(nodes)
        if surge:
            surge.wait()
        return f"{fault} nodes={nodes} seconds={seconds}"


if __name__ == "__main__":
    record.Cluster = PowerLossCluster
    record.main()
