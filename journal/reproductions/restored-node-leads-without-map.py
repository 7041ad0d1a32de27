#!/usr/bin/env python3
"""P7 and STORE-4: a restored node catches up, and partitions serve while all their nodes are up.

The files of node3 are backed up. The three other nodes are then replaced, and node3 is restored from that
backup. Each other node is killed once and started again, one at a time.
CONTROL=1 takes the backup after the replacement. GRACEFUL=1 restarts the nodes with SIGTERM.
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


def form_cluster(nodes, home=MAILRUN_HOME, partition_count=4, init_options=()):
    for node in nodes:
        node.start(home)
    for node in nodes:
        wait_until(lambda: node.send_request("GET", "/health/live")[0] == 200)
    run_command(home / "bin/mailrun", "cluster", "init", "--url", nodes[0].url, "--nodes", len(nodes),
                "--partition-count", partition_count, "--wait", "90s", *init_options)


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


RUN_COUNT = 40


def find_violations():
    def run_cluster_command(node, *arguments, check=True):
        return run_command(MAILRUN_HOME / "bin/mailrun", "cluster", *arguments, "--url", node.url, check=check)

    def back_up_files():
        stop_process(restored.process)
        run_command("cp", "-a", restored.data_directory, "backup")
        restored.start()
        wait_until(lambda: restored.send_request("GET", "/health/ready")[0] == 200)

    options = ["--warm-up", "0s"]
    old_nodes = [Node(f"node{index}", index, range(3), options=options) for index in range(3)]
    restored = Node("node3", 3, range(3), options=options)
    new_nodes = [Node(f"node{index}", index, range(3, 7), options=options) for index in range(4, 7)]
    form_cluster([*old_nodes, restored], partition_count=6)
    if not IS_CONTROL:
        back_up_files()
    for node in new_nodes:
        node.start()
    wait_until(lambda: len(restored.get_cluster_status()["nodes"]) == 7)
    # The drain keeps node3 out of the controller group, like most nodes of a larger cluster.
    run_cluster_command(restored, "drain", restored.name)
    for node in old_nodes:
        run_cluster_command(restored, "remove", node.name)
    run_cluster_command(restored, "status", "--wait", "170s")
    run_cluster_command(restored, "activate", restored.name, "--wait", "170s")
    for node in old_nodes:
        stop_process(node.process)
    restored.seeds = new_nodes[0].seeds
    if IS_CONTROL:
        back_up_files()

    stop_process(restored.process, signal.SIGKILL)
    shutil.rmtree(restored.data_directory)
    run_command("cp", "-a", "backup", restored.data_directory)
    restored.start()
    observer = new_nodes[0]
    run_cluster_command(observer, "status", "--wait", "90s")
    log_message(f"settled: {[(node['name'], node['state']) for node in observer.get_cluster_status()['nodes']]}")
    for node in new_nodes:
        stop_process(node.process, signal.SIGTERM if os.environ.get("GRACEFUL") == "1" else signal.SIGKILL)
        time.sleep(2)
        node.start()
        if run_cluster_command(observer, "status", "--wait", "40s", check=False).returncode != 0:
            log_message(f"not settled after the restart of {node.name}")
            break
    time.sleep(int(os.environ.get("WAIT_SECONDS", "0")))

    def send_event(index):
        return observer.send_request("POST", f"/v1/runs/run-{index}/events/payment?startWorkflow=order", 1)

    with ThreadPoolExecutor(RUN_COUNT) as executor:
        failures = [answer for answer in executor.map(send_event, range(RUN_COUNT)) if answer[0] != 202]
    if any(node.process.poll() is not None for node in [restored, *new_nodes]):
        raise RuntimeError("a node has exited")
    log_message([(partition["id"], partition["health"]) for partition in observer.get_cluster_status()["partitions"]])
    if failures:
        stop_process(restored.process)
        accepted_count = sum(send_event(index)[0] == 202 for index in range(RUN_COUNT))
        log_message(f"with {restored.name} stopped, {accepted_count} of {RUN_COUNT} sends are accepted")
    return [f"{len(failures)} of {RUN_COUNT} sends failed with all nodes up: {failures[0]}"] if failures else []


run_case(find_violations)
