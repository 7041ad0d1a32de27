#!/usr/bin/env python3
"""P1: a witness directory must reveal a rollback that has no new mount ID.

A volume snapshot is taken just before a node's upgrade. The upgraded node has a witness directory, and
acknowledges sends while another node is down. Its volume is then restored, and it starts with that node.
Needs root, loop devices and mkfs.ext4. MAILRUN_SECOND_HOME is a built checkout of ea95f00.
CONTROL=1 leaves out the rollback. CONTROL=2 takes the snapshot after the upgrade.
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


RUN_IDS = [f"run-{index}" for index in range(20)]
SECOND_HOME = Path(os.environ["MAILRUN_SECOND_HOME"]).resolve()
IMAGE_PATH = WORK_DIRECTORY / "volume.img"
SNAPSHOT_PATH = WORK_DIRECTORY / "snapshot.img"
MOUNT_POINT = WORK_DIRECTORY / "volume"


def send_events(node, reference_id):
    for run_id in RUN_IDS:
        node.require_success("POST", f"/v1/runs/{run_id}/events/payment?referenceId={reference_id}&startWorkflow=order", 1)


def start_with_witness(node):
    node.options = ["--warm-up", "0s", "--witness-dir", WORK_DIRECTORY / f"{node.name}-witness"]
    node.start()


def wait_until_settled(node):
    run_command(MAILRUN_HOME / "bin/mailrun", "cluster", "status", "--wait", "90s", "--url", node.url)


def prepare_volume_rollback(nodes, restored):
    """Upgrades one node at a time, and returns the function that restores the snapshot."""
    def take_snapshot():
        run_command("umount", MOUNT_POINT)
        run_command("cp", "--sparse=always", IMAGE_PATH, SNAPSHOT_PATH)
        run_command("mount", "-o", "loop", IMAGE_PATH, MOUNT_POINT)

    def restore_snapshot():
        run_command("umount", MOUNT_POINT)
        run_command("mount", "-o", "loop", SNAPSHOT_PATH, MOUNT_POINT)

    MOUNT_POINT.mkdir()
    run_command("truncate", "-s", "3G", IMAGE_PATH)
    run_command("mkfs.ext4", "-q", IMAGE_PATH)
    run_command("mount", "-o", "loop", IMAGE_PATH, MOUNT_POINT)
    restored.data_directory = MOUNT_POINT / restored.name
    form_cluster(nodes, SECOND_HOME)
    send_events(nodes[0], "first")
    for node in (nodes[0], nodes[2]):
        stop_process(node.process)
        start_with_witness(node)
        wait_until_settled(restored)
    stop_process(nodes[2].process)
    stop_process(restored.process)
    if os.environ.get("CONTROL") == "2":
        start_with_witness(restored)
        send_events(nodes[0], "upgraded")
        stop_process(restored.process)
    take_snapshot()
    start_with_witness(restored)
    return restore_snapshot


def count_missing_events(node):
    """Returns a list with the number of runs that lack the event, or None if the first run is unavailable."""
    if node.send_request("GET", f"/v1/runs/{RUN_IDS[0]}/events")[0] != 200:
        return None
    documents = [node.require_success("GET", f"/v1/runs/{run_id}/events") for run_id in RUN_IDS]
    return [sum(all(event["referenceId"] != "second" for event in document["events"]) for document in documents)]


def find_violations():
    nodes = current, restored, lagging = [
        Node(f"node{index}", index, range(3), options=["--warm-up", "0s"]) for index in range(3)]
    try:
        roll_back = prepare_volume_rollback(nodes, restored)
        send_events(current, "second")
        stop_process(current.process, signal.SIGKILL)
        stop_process(restored.process, signal.SIGKILL)
        if not IS_CONTROL:
            roll_back()
        log_length = len(restored.read_log())
        restored.start()
        lagging.start()
        result = poll_until(lambda: count_missing_events(lagging), 20)
        log_message(f"missing without {current.name}: {result}; "
                    f"warned: {'lost data' in restored.read_log()[log_length:]}")
        if not result:
            current.start()
            result = wait_until(lambda: count_missing_events(lagging))
        missing_count = result[0]
        return [f"{missing_count} of {len(RUN_IDS)} acknowledged sends are missing"] * bool(missing_count)
    finally:
        if MOUNT_POINT.is_mount():
            run_command("umount", "--lazy", MOUNT_POINT)


run_case(find_violations)
