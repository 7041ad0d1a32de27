#!/usr/bin/env python3
"""RECOVER-3: the recovery of a parent partition must not delete the last copy of its child's slots.

A follower is down during a split. Its repair gives a spare node the parent, and the two other
replicas are lost before the spare node has the child. The follower returns. `recover CHILD` says to
recover the parent first, and the operator does so.
CONTROL=1 loses the two replicas before the repair begins.
Exit status: 0 if the promise held, 1 if the bug showed, 2 if undecided.
"""

import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

MAILRUN_HOME = Path(os.environ["MAILRUN_HOME"]).resolve()
BASE_PORT = int(os.environ.get("BASE_PORT", "21000"))
IS_CONTROL = os.environ.get("CONTROL") == "1"
JAVA_HOME = Path(subprocess.check_output([MAILRUN_HOME / "lib" / "find-jdk"], text=True).strip())
WORK_DIRECTORY = Path(tempfile.mkdtemp(prefix="mailrun-reproduction-"))
# A node rejects unknown MAILRUN_ variables.
CHILD_ENVIRONMENT = {key: value for key, value in os.environ.items() if not key.startswith("MAILRUN_")}
START_TIME = time.monotonic()
processes = []


def log_message(message):
    print(f"[{time.monotonic() - START_TIME:5.1f}] {message}", flush=True)


def poll_until(predicate, timeout_seconds):
    """Returns the first true value of predicate(), or its last value after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return result


def wait_until(predicate, timeout_seconds=90):
    if not (result := poll_until(predicate, timeout_seconds)):
        raise TimeoutError(f"predicate is false after timeout_seconds={timeout_seconds}")
    return result


def start_process(log_name, command):
    with open(WORK_DIRECTORY / f"{log_name}.log", "ab") as log_file:
        process = subprocess.Popen([str(part) for part in command], cwd=WORK_DIRECTORY, stdout=log_file,
                                   stderr=subprocess.STDOUT, env=CHILD_ENVIRONMENT)
    processes.append(process)
    return process


def stop_process(process, signal_number=signal.SIGTERM):
    process.send_signal(signal_number)
    process.wait(60)


def run_command(*command, check=True):
    result = subprocess.run([str(part) for part in command], cwd=WORK_DIRECTORY, env=CHILD_ENVIRONMENT, text=True,
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=180)
    if check and result.returncode != 0:
        raise RuntimeError(f"{command} exited with status {result.returncode}: {result.stdout}")
    return result


class Node:
    """A server process. port_index and seed_indexes select ports, in steps of 10 from BASE_PORT."""

    def __init__(self, name, port_index, seed_indexes, directory_name=None, options=()):
        self.name = name
        self.port = BASE_PORT + 10 * port_index
        self.url = f"http://127.0.0.1:{self.port}"
        self.seeds = ",".join(f"127.0.0.1:{BASE_PORT + 10 * index + 2}" for index in seed_indexes)
        self.data_directory = WORK_DIRECTORY / (directory_name or name)
        self.options = options
        self.process = None

    def start(self, home=MAILRUN_HOME):
        self.process = start_process(self.data_directory.name, [
            home / "bin/mailrun", "-J-Xmx384m", f"-J-Djava.io.tmpdir={WORK_DIRECTORY}", "server", "--name", self.name,
            "--port", self.port, "--data-dir", self.data_directory, "--seeds", self.seeds, *self.options])

    def read_log(self):
        return (WORK_DIRECTORY / f"{self.data_directory.name}.log").read_text(errors="replace")

    def send_request(self, method, path, body=None):
        """Returns the HTTP status and the decoded body. The status is 0 after a connection error."""
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=15)
        try:
            connection.request(method, path, None if body is None else json.dumps(body).encode(),
                               {} if body is None else {"Content-Type": "application/json"})
            response = connection.getresponse()
            return response.status, json.loads(response.read())
        except (OSError, http.client.HTTPException) as error:
            return 0, {"error": str(error)}
        finally:
            connection.close()

    def require_success(self, method, path, body=None):
        def try_request():
            response = self.send_request(method, path, body)
            return None if response[0] in (0, 429, 503) else response
        status, document = wait_until(try_request)
        if not 200 <= status < 300:
            raise RuntimeError(f"{method} {path} answered {status}: {document}")
        return document

    def get_cluster_status(self):
        return self.require_success("GET", "/v1/cluster")


def form_cluster(nodes, home=MAILRUN_HOME, partition_count=4):
    for node in nodes:
        node.start(home)
    for node in nodes:
        wait_until(lambda: node.send_request("GET", "/health/live")[0] == 200)
    run_command(home / "bin/mailrun", "cluster", "init", "--url", nodes[0].url, "--nodes", len(nodes),
                "--partition-count", partition_count, "--wait", "90s")


def run_case(find_violations):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    exit_status = 2
    try:
        violations = find_violations()
        for violation in violations:
            log_message(f"VIOLATION: {violation}")
        exit_status = 1 if violations else 0
    except Exception:
        traceback.print_exc()
    finally:
        for process in processes:
            process.kill()
            process.wait()
        if os.environ.get("KEEP_FILES") == "1":
            log_message(f"files are in {WORK_DIRECTORY}")
        else:
            shutil.rmtree(WORK_DIRECTORY, ignore_errors=True)
    log_message(["PASS: the promise held", "FAIL: the bug showed", "UNDECIDED"][exit_status])
    sys.exit(exit_status)


RUN_IDS = [f"run-{index}" for index in range(80)]


def run_recover(node, partition_id, *options):
    result = run_command(MAILRUN_HOME / "bin/mailrun", "cluster", "recover", partition_id, *options,
                         "--url", node.url, check=False)
    log_message(f"recover {partition_id} {' '.join(options)}: {result.stdout.strip()[:130]!r}")
    return result.returncode == 0 or "needs no recovery" in result.stdout


def find_violations():
    options = ["--warm-up", "0s", "--node-timeout", "4s", "--repair-delay", "10m" if IS_CONTROL else "5s"]
    nodes = [Node(f"node{index}", index, range(3), options=options) for index in range(4)]
    form_cluster(nodes[:3], partition_count=3)
    for run_id in RUN_IDS:
        nodes[0].require_success("POST", f"/v1/runs/{run_id}/events/payment?referenceId=1&startWorkflow=order", 1)
    nodes[3].start()
    deadline = time.monotonic() + 120
    while len((status := nodes[0].get_cluster_status())["partitions"]) < 4:
        assert time.monotonic() < deadline, "no partition was split"
        time.sleep(0.01)
    nodes_by_id = {entry["id"]: nodes[int(entry["name"].removeprefix("node"))] for entry in status["nodes"]}
    child = max(status["partitions"], key=lambda partition: partition["id"])
    parent = next(partition for partition in status["partitions"] if partition["endSlot"] == child["firstSlot"])
    leader_ids = (parent["leaderNodeId"], status["controller"]["leaderNodeId"])
    follower = nodes_by_id[next(node_id for node_id in parent["replicaNodeIds"] if node_id not in leader_ids)]
    stop_process(follower.process, signal.SIGKILL)
    log_message(f"partition {child['id']} splits from {parent['id']}; killed the follower {follower.name}")
    lost_nodes = [nodes_by_id[node_id] for node_id in parent["replicaNodeIds"] if nodes_by_id[node_id] is not follower]
    spare_id = next(node_id for node_id in nodes_by_id if node_id not in parent["replicaNodeIds"])
    spare = nodes_by_id[spare_id]

    if IS_CONTROL:
        time.sleep(10)
    while not IS_CONTROL:
        repaired_ids = [partition["id"] for partition in spare.get_cluster_status()["partitions"]
                        if spare_id in partition["inSyncNodeIds"]]
        assert child["id"] not in repaired_ids, "the child was repaired no later than its parent"
        assert time.monotonic() < deadline, "the parent was not repaired"
        if parent["id"] in repaired_ids:
            break
        time.sleep(0.01)
    for node in lost_nodes:
        node.process.kill()
    follower.start()
    time.sleep(6)

    lost_names = ",".join(node.name for node in lost_nodes)
    wait_until(lambda: run_recover(spare, 0, "--lost", lost_names, "--accept-data-loss"))
    time.sleep(6)
    run_recover(spare, child["id"])
    for partition_id in sorted(partition["id"] for partition in status["partitions"]):
        wait_until(lambda: run_recover(spare, partition_id, "--accept-data-loss")
                   or run_recover(follower, partition_id, "--accept-data-loss"))

    def read_status(run_id):
        http_status = spare.send_request("GET", f"/v1/runs/{run_id}")[0]
        return http_status if http_status in (200, 404) else None

    missing_ids = [run_id for run_id in RUN_IDS if wait_until(lambda: read_status(run_id)) == 404]
    log_message(f"{follower.name}: {[line for line in follower.read_log().splitlines() if 'Destroying' in line]}")
    return [f"{len(missing_ids)} of {len(RUN_IDS)} runs are lost, although {follower.name} held them"] * bool(missing_ids)


run_case(find_violations)
