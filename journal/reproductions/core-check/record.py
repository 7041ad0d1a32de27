#!/usr/bin/env python3
"""Runs a TLS cluster with zones under load and faults, and writes a record for check.py.

Needs root, unshare, nft and cc. It runs in its own network and mount namespaces, with a tmpfs for each node.
"""

import argparse
import http.client
import json
import mmap
import os
import random
import shutil
import signal
import ssl
import struct
import subprocess
import sys
import threading
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from urllib.parse import quote

MAILRUN_HOME = Path(os.environ["MAILRUN_HOME"]).resolve()
BASE_PORT = int(os.environ.get("BASE_PORT", "21000"))
SOURCE_DIRECTORY = Path(__file__).resolve().parent
LAUNCHER = MAILRUN_HOME / "bin" / "mailrun"
JAVA_HOME = Path(subprocess.check_output([MAILRUN_HOME / "scripts" / "find-jdk"], text=True).strip())
MAX_NODE_COUNT = 32
NODE_GROUP_ID, WORKER_GROUP_ID = 41000, 42000
DISK_SIZE = "4g"
ENDLESS_WORKFLOWS = ("sink", "churn")
NAMES = ["a", "b", "a", "b", "noise"]
connections = threading.local()


def get_time_ms():
    return int(time.time() * 1000)


def log_message(message):
    print(time.strftime("%H:%M:%S"), message, flush=True)


def get_host(node):
    return f"127.0.1.{node + 1}"


def send_request(node, method, path, body=None, timeout_seconds=8):
    """Returns the HTTP status, which is 0 after a connection error, and the parsed body."""
    state = connections.__dict__
    if "context" not in state:
        state["context"] = ssl.create_default_context(cafile="secrets/ca.crt")
        state["token"] = Path("secrets/tokens/admin.token").read_text().strip()
    key = (os.getpid(), node, timeout_seconds)
    if key not in state:
        state[key] = http.client.HTTPSConnection(get_host(node), BASE_PORT, timeout=timeout_seconds, context=state["context"])
    headers = {"Authorization": "Bearer " + state["token"],
               "Content-Type": "application/octet-stream" if isinstance(body, bytes) else "application/json"}
    try:
        state[key].request(method, path, body if body is None or isinstance(body, bytes) else json.dumps(body), headers)
        response = state[key].getresponse()
        data = response.read()
        return response.status, json.loads(data) if "json" in response.getheader("Content-Type", "") else data
    except (OSError, http.client.HTTPException) as error:
        state.pop(key).close()
        return 0, {"code": "outcome_unknown", "detail": repr(error)}


def call_api(nodes, method, path, body=None):
    """Repeats the request after retryable errors, and returns None for status 404."""
    for _ in range(120):
        status, response = send_request(random.choice(nodes), method, path, body)
        if status == 404:
            return None
        if 200 <= status < 300:
            return response
        time.sleep(0.3)
    raise RuntimeError(f"{method} {path} returned {status}: {response}")


def list_items(nodes, path, field, page_size=1000):
    items, query = [], ""
    while True:
        page = call_api(nodes, "GET", f"{path}{'&' if '?' in path else '?'}pageSize={page_size}{query}")
        items += page[field]
        if page["nextPageToken"] is None:
            return items
        query = "&pageToken=" + quote(page["nextPageToken"])


def fetch_run(arguments):
    nodes, run_id = arguments
    path = "/v1/runs/" + run_id
    run = call_api(nodes, "GET", path)
    if run:
        run["events"] = list_items(nodes, path + "/events", "events")
        run["history"] = list_items(nodes, path + "/history?payloads=true", "entries")
        if run.get("followUpRunId"):
            run["followUp"] = call_api(nodes, "GET", "/v1/runs/" + quote(run["followUpRunId"]))
    return run_id, run


class Cluster:
    def __init__(self, options):
        self.options = options
        self.processes, self.nodes, self.workers, self.clocks = [], {}, {}, {}
        self.record_file = open("driver.jsonl", "ab", buffering=0)
        self.random = random.Random(options.seed)
        self.next_node = options.nodes
        self.tolerance = options.replicas // 2

    def write_record(self, kind, **fields):
        self.record_file.write(json.dumps({"kind": kind, "process": "driver", "end": get_time_ms(), **fields}).encode() + b"\n")

    def start_process(self, name, command, group=None, **variables):
        environment = {key: value for key, value in os.environ.items() if not key.startswith("MAILRUN_")}
        with open(f"{name}.log", "ab") as log_file:
            process = subprocess.Popen([str(part) for part in command], stdout=log_file, stderr=subprocess.STDOUT,
                                       group=group, env={**environment, "JAVA_HOME": str(JAVA_HOME), **variables})
        self.processes.append(process)
        return process

    def start_node(self, node, has_new_mount=False):
        """A new mount namespace gives the disk a new mount ID, as a reboot or a new container does."""
        if node not in self.clocks:
            Path(f"clock{node}").write_bytes(bytes(16))
            with open(f"clock{node}", "r+b") as clock_file:
                self.clocks[node] = mmap.mmap(clock_file.fileno(), 16)
            os.mkdir(f"disk{node}")
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_SIZE}", "tmpfs", f"disk{node}"], check=True)
        self.nodes[node] = self.start_process(f"node{node}", [
            *(["unshare", "-m"] if has_new_mount else []), LAUNCHER, "-J-Xmx768m", f"-J-Djava.io.tmpdir={os.getcwd()}/tmp", "server", f"--name=node{node}", f"--data-dir=disk{node}/data",
            f"--listen={get_host(node)}", f"--port={BASE_PORT}", f"--zone=zone{node % self.options.zones}",
            "--seeds=" + ",".join(f"{get_host(seed)}:{BASE_PORT + 2}" for seed in range(3)),
            "--credentials=secrets/node", "--warm-up=0s", *self.options.node_option,
        ], NODE_GROUP_ID + node, LD_PRELOAD=os.path.abspath("clock_offsets.so"), CLOCK_OFFSET_FILE=os.path.abspath(f"clock{node}"))

    def start_java(self, mode, *arguments, group=None):
        name = f"{mode}{len(self.processes)}"
        addresses = ",".join(f"{get_host(node)}:{BASE_PORT + 1}" for node in self.nodes)
        process = self.start_process(name, [
            JAVA_HOME / "bin" / "java", "-Xmx768m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-cp", f"{MAILRUN_HOME}/lib/*:.",
            "Application", mode, addresses, name, *arguments], group)
        process.name = name
        return process

    def start_worker(self, worker):
        self.workers[worker] = self.start_java("worker", self.options.instances, group=WORKER_GROUP_ID + worker)

    def call_api(self, method, path, body=None):
        return call_api(list(self.nodes), method, path, body)

    def wait_until_healthy(self, timeout_seconds):
        deadline = time.monotonic() + timeout_seconds
        while time.monotonic() < deadline:
            for node, process in list(self.nodes.items()):
                if process.poll() is not None:
                    log_message(f"node{node} exited by itself with status {process.returncode}")
                    self.write_record("exit", node=node, status=process.returncode)
                    self.start_node(node)
            status, cluster = send_request(random.choice(list(self.nodes)), "GET", "/v1/cluster")
            if (status == 200 and all(partition["health"] == "healthy" for partition in [*cluster["partitions"], cluster["controller"]])
                    and all(send_request(node, "GET", "/health/ready")[0] == 200 for node in self.nodes)):
                return
            time.sleep(0.3)
        log_message(f"The cluster is not healthy after timeout_seconds={timeout_seconds}")
        self.write_record("unhealthy", cluster=cluster)

    def form_cluster(self):
        os.mkdir("tmp")
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", "clock_offsets.so", SOURCE_DIRECTORY / "clock_offsets.c"], check=True)
        self.start_process("cli", [LAUNCHER, "credentials", "create", "secrets", "--hosts",
                                   ",".join(map(get_host, range(MAX_NODE_COUNT)))]).wait()
        for node in range(self.options.nodes):
            self.start_node(node)
        subprocess.run([JAVA_HOME / "bin" / "javac", "-proc:none", "-d", ".", "-cp", f"{MAILRUN_HOME}/lib/*",
                        SOURCE_DIRECTORY / "Application.java"], check=True)
        self.call_api("POST", "/v1/cluster/init", {"nodeCount": self.options.nodes, "replicationFactor": self.options.replicas})
        for worker in range(self.options.workers):
            self.start_worker(worker)
        self.wait_until_healthy(60)
        for index in range(16):
            for workflow in ENDLESS_WORKFLOWS:
                self.call_api("PUT", f"/v1/runs/{workflow}-{index}", {"workflow": workflow, "input": 0})

    def run_http_load(self, start_time, end_time):
        rate = self.options.rate
        while (start := get_time_ms()) < end_time:
            index = max(0, (start - start_time) * rate // 1000 + 2 - random.randrange(4 * rate))
            run_id, node, choice = f"run-{index}", random.choice(list(self.nodes)), random.random()
            path = "/v1/runs/" + run_id
            if choice < 0.55:
                number = random.randrange(15)
                reference, name = f"r{number}", NAMES[number % 5]
                payload = f"{run_id}/{reference};".encode() * (500 if number == 7 else 4)
                _, body = send_request(node, "POST", f"{path}/events/{name}?referenceId={reference}", payload)
                self.write_record("send", run=run_id, start=start, name=name, reference=reference, node=node, order=0,
                                  answer=body.get("outcome") or body["code"], sequence=body.get("sequence", 0), conflict=body.get("conflict", False))
            elif choice < 0.95:
                status, body = send_request(node, "GET", path)
                if status in (200, 404):
                    self.write_record("read", run=run_id, start=start, node=node, eventCount=body.get("eventCount", -1), status=body["status"])
            else:
                operation = random.choice(["cancel", "terminate"])
                _, body = send_request(node, "POST", f"{path}/{operation}", {})
                self.write_record(operation, run=run_id, start=start, answer=body.get("outcome") or body["code"])
            time.sleep(0.08)

    def run_hold_load(self, start_time, end_time, remainder):
        """Holds and releases the timeouts of runs whose index has that remainder modulo 8, each at most once."""
        last_index = -1
        while (start := get_time_ms()) < end_time:
            index = ((start - start_time) * self.options.rate // 1000 - 20) // 8 * 8 + remainder
            if index > last_index:
                last_index, path = index, f"/v1/runs/run-{index}/timeouts/"
                status, _ = send_request(random.choice(list(self.nodes)), "POST", path + "hold", {})
                held_time = get_time_ms()
                time.sleep(random.random() * 2 if status in (200, 404, 409) else 6)
                release_time = get_time_ms()
                while send_request(random.choice(list(self.nodes)), "POST", path + "release", {})[0] not in (200, 404, 409):
                    time.sleep(0.2)
                self.write_record("hold", run=f"run-{index}", isConfirmed=status == 200, heldTime=held_time, releaseTime=release_time)
            time.sleep(0.1)

    def run_dead_letter_load(self, start_time, end_time):
        """All threads act on the dead letters of the same run, with different targets."""
        while (now := get_time_ms()) < end_time:
            index = max(0, (now // 400 * 400 - start_time - 12_000) * self.options.rate // 2000 * 2)
            status, page = send_request(random.choice(list(self.nodes)), "GET", f"/v1/runs/run-{index}/events")
            for event in page["events"] if status == 200 else []:
                if event["state"] == "dead_letter":
                    path, start = f"/v1/dead-letters/run-{index}/{event['sequence']}/", get_time_ms()
                    target = random.choice(["", "sink-0", "sink-1", f"sink-{random.randrange(16)}", "missing", "run-0"])
                    request = {"runId": target, "name": f"resent/run-{index}/{event['sequence']}", "force": True} if target else {}
                    _, body = send_request(random.choice(list(self.nodes)), "POST", path + ("resend" if target else "acknowledge"), request)
                    self.write_record("resend", run=f"run-{index}", start=start, source=event["sequence"], target=target,
                                      result=body.get("outcome") or body["code"], sequence=body.get("sequence", 0))
            time.sleep(0.4 - time.time() % 0.4)

    def run_listing_load(self, end_time):
        while (start := get_time_ms()) < end_time:
            workflow = random.choice(["plain", "policy"])
            runs = list_items(list(self.nodes), f"/v1/runs?workflow={workflow}", "runs", page_size=40)
            self.write_record("listing", start=start, workflow=workflow, runIds=[run["runId"] for run in runs])
            time.sleep(0.5)

    def set_filter(self, links=(), action="drop"):
        """Applies action to the packets that a group ID sends to a node, for each pair in links."""
        rules = "".join(f"meta skgid {group} ip daddr {get_host(node)} meta mark set 1\n" for group, node in links)
        subprocess.run(["nft", "-f", "-"], text=True, check=True, input=(
            "flush ruleset\ntable ip faults {\nchain output { type filter hook output priority 0\n" + rules
            + "}\nchain input { type filter hook input priority 0\nmeta mark 1 " + action + "\n}\n}\n"))

    def stop_nodes(self, nodes, signal_number=signal.SIGKILL):
        for node in nodes:
            self.nodes[node].send_signal(signal_number)
        for node in nodes:
            self.nodes[node].wait()

    def wait_until_live(self, nodes):
        for node in nodes:
            while self.nodes[node].poll() is None and send_request(node, "GET", "/health/live")[0] != 200:
                time.sleep(0.1)

    def inject_fault(self, fault):
        """Injects one fault, ends it, and returns its description."""
        all_nodes = list(self.nodes)
        nodes = self.random.sample(all_nodes, self.tolerance)
        if fault.endswith("-zone"):
            nodes = [node for node in all_nodes if node % self.options.zones == nodes[0] % self.options.zones]
        elif fault.endswith("-majority"):
            nodes = self.random.sample(all_nodes, len(all_nodes) // 2 + 1)
        elif fault.endswith("-all"):
            nodes = all_nodes
        others = [node for node in all_nodes if node not in nodes]
        seconds = self.random.choice([0.5, 1.2, 3, 4, 7])
        worker = self.random.choice(list(self.workers))
        links = [(NODE_GROUP_ID + first, second) for node in nodes for other in others for first, second in [(node, other), (other, node)]]
        action = fault.split("-")[0]
        log_message(f"{fault} nodes={nodes} seconds={seconds}")
        if fault.endswith("-worker"):
            self.write_record("worker_fault", worker=self.workers[worker].name, fault=fault)
            if action == "cut":
                self.set_filter([(WORKER_GROUP_ID + worker, node) for node in all_nodes])
                time.sleep(seconds)
                self.set_filter()
            elif action == "pause":
                self.workers[worker].send_signal(signal.SIGSTOP)
                time.sleep(seconds)
                self.workers[worker].send_signal(signal.SIGCONT)
            else:
                self.workers[worker].send_signal(signal.SIGKILL if action == "kill" else signal.SIGTERM)
                self.workers[worker].wait()
                self.start_worker(worker)
        elif action in ("kill", "stop", "empty", "reboot"):
            self.stop_nodes(nodes, signal.SIGTERM if action == "stop" else signal.SIGKILL)
            time.sleep(seconds)
            for node in nodes:
                if action == "empty":
                    shutil.rmtree(f"disk{node}/data")
                self.start_node(node, action == "reboot")
            self.wait_until_live(nodes)
        elif action == "pause":
            for signal_number in (signal.SIGSTOP, signal.SIGCONT):
                for node in nodes:
                    self.nodes[node].send_signal(signal_number)
                time.sleep(seconds if signal_number == signal.SIGSTOP else 0)
        elif action in ("cut", "bridge", "loss", "reset"):
            if action == "bridge":
                links = self.random.sample(links, len(links) // 2)
            self.set_filter(links, {"loss": "numgen random mod 100 < 20 drop", "reset": "meta l4proto tcp reject with tcp reset"}.get(action, "drop"))
            time.sleep(seconds + 1)
            self.set_filter()
        elif action == "clock":
            offset_ms = self.random.choice([300, 1400, 20_000, 86_400_000]) * self.random.choice([1, -1])
            log_message(f"  offset_ms={offset_ms}")
            for node in nodes:
                self.clocks[node][:8] = struct.pack("q", offset_ms * 1_000_000)
            if fault == "clock-restart":
                self.stop_nodes(nodes)
                for node in nodes:
                    self.start_node(node)
            if fault == "clock-majority":
                time.sleep(self.random.random() * 2)
                self.inject_fault(self.random.choice(["kill", "cut", "pause", "cut-zone", "kill-zone", "pause-all"]))
            time.sleep(seconds + 3)
            for node in nodes:
                self.clocks[node][:8] = bytes(8)
        elif action in ("low", "full"):
            for node in nodes:
                size = shutil.disk_usage(f"disk{node}").used + (400 << 20 if action == "low" else 100_000)
                subprocess.run(["mount", "-o", f"remount,size={size}", f"disk{node}"])
            time.sleep(seconds + 3)
            for node in nodes:
                subprocess.run(["mount", "-o", f"remount,size={DISK_SIZE}", f"disk{node}"], check=True)
        elif action == "loop":
            # A supervisor restarts the nodes while their disks are full, or they are killed while they start.
            for _ in range(6):
                for node in nodes:
                    if fault.startswith("loop-full"):
                        size = shutil.disk_usage(f"disk{node}").used + self.random.choice([0, 4096, 8192, 40_000, 200_000, 1 << 20, 20 << 20])
                        subprocess.run(["mount", "-o", f"remount,size={size}", f"disk{node}"])
                time.sleep(self.random.uniform(1, 3.5))
                self.stop_nodes(nodes)
                for node in nodes:
                    self.start_node(node)
            for node in nodes:
                subprocess.run(["mount", "-o", f"remount,size={DISK_SIZE}", f"disk{node}"], check=True)
            self.wait_until_live(nodes)
        elif action == "drain":
            log_message(send_request(others[0], "POST", f"/v1/cluster/nodes/node{nodes[0]}/drain", {})[0])
            time.sleep(seconds)
            self.inject_fault(self.random.choice(["kill", "cut", "pause", "reboot-all"]))
            self.call_api("POST", f"/v1/cluster/nodes/node{nodes[0]}/activate", {})
        elif action == "join":
            if self.next_node < self.options.nodes + 3:
                self.start_node(self.next_node)
                self.next_node += 1
                time.sleep(3)
        elif action == "lag":
            # The nodes miss 400 MB of sends, and a second fault hits while they catch up.
            self.stop_nodes(nodes)
            self.start_java("surge", 10_000, 40_000).wait()
            for node in nodes:
                self.start_node(node)
            self.wait_until_live(nodes)
            time.sleep(self.random.random())
            self.inject_fault(self.random.choice(["kill", "cut", "kill-all"]))
        elif action == "surge":
            processes = [self.start_java("surge", *arguments) for arguments in [(60_000, 50), (1500, 200_000)]]
            time.sleep(2)
            self.inject_fault(self.random.choice(["kill", "cut", "pause", "empty"]))
            for process in processes:
                process.wait()
        else:
            raise ValueError(f"unknown fault={fault}")
        return f"{fault} nodes={nodes} seconds={seconds}"

    def record_history(self):
        self.form_cluster()
        start_time = get_time_ms() + 2000
        end_time = start_time + self.options.seconds * 1000
        load = self.start_java("load", start_time, end_time, self.options.rate)
        threads = [threading.Thread(target=self.run_http_load, args=(start_time, end_time), daemon=True) for _ in range(20)]
        threads += [threading.Thread(target=self.run_hold_load, args=(start_time, end_time, remainder), daemon=True) for remainder in range(8)]
        threads += [threading.Thread(target=self.run_dead_letter_load, args=(start_time, end_time), daemon=True) for _ in range(4)]
        threads.append(threading.Thread(target=self.run_listing_load, args=(end_time,), daemon=True))
        for thread in threads:
            thread.start()
        time.sleep(8)
        self.write_record("fault", start=start_time - 2000, fault="warm-up")
        faults = []
        while get_time_ms() < end_time - 5000:
            faults = faults or self.random.sample(self.options.faults, len(self.options.faults))
            start = get_time_ms()
            description = self.inject_fault(faults.pop())
            self.write_record("fault", start=start, fault=description)
            self.wait_until_healthy(45)
            time.sleep(self.options.gap)
        load.wait()
        for thread in threads:
            thread.join()
        self.wait_until_healthy(45)
        nodes = list(self.nodes)
        for _ in range(40):
            open_runs = [run for status in ("running", "cancelling", "parked")
                         for run in list_items(nodes, f"/v1/runs?status={status}", "runs") if run["workflow"] not in ENDLESS_WORKFLOWS]
            if not open_runs:
                break
            time.sleep(1)
        run_ids = [f"{workflow}-{index}" for workflow in ENDLESS_WORKFLOWS for index in range(16)]
        run_ids += [f"run-{index}" for index in range(self.options.seconds * self.options.rate + 5)]
        run_ids += [f"chain-{index}" for index in range(self.options.seconds * self.options.rate + 5) if index % (20 * self.options.rate) < 24]
        with ProcessPoolExecutor(8) as executor:
            runs = dict(executor.map(fetch_run, [(nodes, run_id) for run_id in run_ids], chunksize=4))
        Path("final.json").write_text(json.dumps({
            "runs": runs, "openRuns": open_runs, "listedRuns": list_items(nodes, "/v1/runs", "runs"),
            "deadLetters": list_items(nodes, "/v1/dead-letters", "deadLetters"), "cluster": self.call_api("GET", "/v1/cluster")}))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory")
    for name, default in dict(nodes=6, replicas=5, zones=3, workers=4, instances=1, seconds=150, rate=40, seed=1, gap=2).items():
        parser.add_argument("--" + name, type=int, default=default)
    parser.add_argument("--node-option", action="append", default=[])
    parser.add_argument("--faults", type=lambda text: text.split(","), default=(
        "kill,stop,pause,cut,bridge,loss,reset,empty,kill-zone,cut-zone,kill-all,cut-majority,clock,clock-restart,"
        "low-disk,full-disk,drain,kill-worker,stop-worker,pause-worker,cut-worker"))
    options = parser.parse_args()
    if os.environ.get("IN_NAMESPACE") != "1":
        os.execvpe("unshare", ["unshare", "-n", "-m", sys.executable, *sys.argv], {**os.environ, "IN_NAMESPACE": "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    os.makedirs(options.output_directory)
    os.chdir(options.output_directory)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    cluster = Cluster(options)
    try:
        cluster.record_history()
    finally:
        for process in cluster.processes:
            process.kill()
            process.wait()
        shutil.rmtree("tmp", ignore_errors=True)


if __name__ == "__main__":
    main()
