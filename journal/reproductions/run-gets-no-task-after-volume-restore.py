#!/usr/bin/env python3
"""END-2: a run must execute after the restore of a volume, with a worker that kept running.

A one-node cluster has a volume snapshot, and grows to three nodes. A worker attaches. All nodes are lost.
The founder is restored, and 12 runs start.
Needs root, loop devices and mkfs.ext4. CONTROL=1 restarts the worker at the restore.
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
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

MAILRUN_HOME = Path(os.environ["MAILRUN_HOME"]).resolve()
BASE_PORT = int(os.environ.get("BASE_PORT", "21000"))
IS_CONTROL = os.environ.get("CONTROL") == "1"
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
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=25)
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


IMAGE_PATH = WORK_DIRECTORY / "volume.img"
SNAPSHOT_PATH = WORK_DIRECTORY / "snapshot.img"
MOUNT_POINT = WORK_DIRECTORY / "volume"


def take_snapshot():
    run_command("fsfreeze", "--freeze", MOUNT_POINT)
    try:
        run_command("cp", "--sparse=always", IMAGE_PATH, SNAPSHOT_PATH)
    finally:
        run_command("fsfreeze", "--unfreeze", MOUNT_POINT)


def build_send_path(run_id):
    return f"/v1/runs/{run_id}/events/payment?referenceId=1&startWorkflow=order"


def mount_volume(path):
    run_command("umount", MOUNT_POINT)
    run_command("mount", "-o", "loop", path, MOUNT_POINT)


def add_nodes(founder, nodes):
    for node in nodes:
        node.start()
    wait_until(lambda: len(founder.get_cluster_status()["nodes"]) == 1 + len(nodes))
    run_command(MAILRUN_HOME / "bin/mailrun", "cluster", "status", "--wait", "120s", "--url", founder.url)


def list_exits(nodes):
    return [f"{node.name} exited with status {node.process.poll()}: "
            f"{[line for line in node.read_log().splitlines() if 'Exception:' in line][-1:]}"
            for node in nodes if node.process.poll() is not None]


def start_clients(seed_nodes, worker_home=MAILRUN_HOME):
    """Starts a gateway and a worker with the addresses of seed_nodes, and returns the gateway."""
    addresses = ",".join(f"127.0.0.1:{node.port + 1}" for node in seed_nodes)
    gateway = Node("gateway", 9, [])
    gateway.process = start_process("gateway", [
        MAILRUN_HOME / "bin/mailrun", "gateway", "--port", gateway.port, "--addresses", addresses])
    start_process("worker", [worker_home / "bin/mailrun", "-J-Xmx256m", "worker", "--addresses", addresses])
    wait_until(lambda: gateway.send_request("GET", "/health/ready")[0] == 200)
    return gateway


def run_cluster_command(node, *arguments, check=True):
    return run_command(MAILRUN_HOME / "bin/mailrun", "cluster", *arguments, "--url", node.url, check=check)


def check_runs(gateway, node, prefix):
    """Starts 12 runs through gateway, and returns a violation for each that node does not report as completed."""
    def check_run(index):
        path = f"/v1/runs/{prefix}-{index}"
        response = gateway.send_request("POST", f"{path}/events/delivered?referenceId=1&startWorkflow=tracking", 1)
        if not 200 <= response[0] < 300:
            return f"the gateway answers {response} for {path}"
        if not poll_until(lambda: node.send_request("GET", path)[1].get("status") == "completed", 15):
            return f"{path} has not completed"
    start_time = time.monotonic()
    with ThreadPoolExecutor(12) as executor:
        violations = [violation for violation in executor.map(check_run, range(12)) if violation]
    log_message(f"{prefix}: {len(violations)} of 12 runs failed in {time.monotonic() - start_time:.1f} s {violations[:1]}")
    return violations


def check_restored_volume():
    founder, *peers = [Node(f"node{index}", index, [0], options=["--warm-up", "0s"]) for index in range(3)]
    founder.data_directory = MOUNT_POINT / founder.name
    form_cluster([founder], partition_count=1)
    founder.require_success("POST", build_send_path("first"), 1)
    take_snapshot()
    add_nodes(founder, peers)
    gateway = start_clients([founder])
    worker = processes[-1]
    check_runs(gateway, founder, "before")
    for node in [founder, *peers]:
        stop_process(node.process, signal.SIGKILL)
    mount_volume(SNAPSHOT_PATH)
    if IS_CONTROL:
        stop_process(worker, signal.SIGKILL)
        start_process("worker", worker.args)
    founder.start()
    founder.require_success("GET", "/v1/runs/first")
    violations = check_runs(gateway, founder, "restored")
    for violation in violations[:1]:
        path = violation.split()[0]
        for suffix in ("", "/history", "/events"):
            log_message(founder.send_request("GET", path + suffix))
        log_message(poll_until(lambda: founder.send_request("GET", path)[1].get("status") == "completed", 45))
    return violations


def find_violations():
    MOUNT_POINT.mkdir()
    run_command("truncate", "-s", "3G", IMAGE_PATH)
    run_command("mkfs.ext4", "-q", IMAGE_PATH)
    run_command("mount", "-o", "loop", IMAGE_PATH, MOUNT_POINT)
    try:
        return check_restored_volume()
    finally:
        run_command("umount", "--lazy", MOUNT_POINT, check=False)


run_case(find_violations)
