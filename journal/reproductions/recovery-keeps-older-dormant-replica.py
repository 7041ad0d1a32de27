#!/usr/bin/env python3
"""RECOVER-3: of two survivors that missed a split, a recovery must keep the more complete one.

The third node is down during a split. Then the second is lost, and the first is restored from an old volume
snapshot. The third returns with all runs, and every partition is recovered.
Needs root, loop devices and mkfs.ext4. CONTROL=1 empties the first node instead of restoring it.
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


RUN_IDS = [f"run-{index}" for index in range(100)]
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


def run_recover(node, partition_id, *options):
    result = run_command(MAILRUN_HOME / "bin/mailrun", "cluster", "recover", partition_id, *options,
                         "--url", node.url, check=False)
    log_message(f"recover {partition_id} {' '.join(options)}: {result.stdout.strip()[:200]!r}")
    return result.returncode == 0 or "needs no recovery" in result.stdout


def check_restored_volume():
    options = ["--warm-up", "0s", "--node-timeout", "4s"]
    restored, lost, survivor, spare = [Node(f"node{index}", index, range(2), options=options) for index in range(4)]
    restored.data_directory = MOUNT_POINT / restored.name
    form_cluster([restored, lost], partition_count=2)
    take_snapshot()
    for run_id in RUN_IDS:
        lost.require_success("POST", build_send_path(run_id), 1)
    survivor.start()
    deadline = time.monotonic() + 120
    while len(lost.get_cluster_status()["partitions"]) < 3:
        assert time.monotonic() < deadline, "no partition was split"
        time.sleep(0.01)
    stop_process(survivor.process, signal.SIGKILL)
    # This node keeps the map in which the split has finished.
    spare.start()
    time.sleep(10)
    for node in (lost, restored):
        stop_process(node.process, signal.SIGKILL)
    if IS_CONTROL:
        shutil.rmtree(restored.data_directory)
    else:
        run_command("umount", MOUNT_POINT)
        run_command("mount", "-o", "loop", SNAPSHOT_PATH, MOUNT_POINT)
    restored.seeds += f",127.0.0.1:{survivor.port + 2}"
    survivor.start()
    restored.start()
    time.sleep(5)

    wait_until(lambda: run_recover(survivor, 0, "--lost", lost.name, "--accept-data-loss"))
    for partition_id in (1, 2):
        wait_until(lambda: run_recover(survivor, partition_id, "--accept-data-loss"))
    time.sleep(10)
    wait_until(lambda: run_recover(survivor, 3, "--accept-data-loss"))

    def read_status(run_id):
        http_status = survivor.send_request("GET", f"/v1/runs/{run_id}")[0]
        return http_status if http_status in (200, 404) else None

    missing_count = sum(wait_until(lambda: read_status(run_id)) == 404 for run_id in RUN_IDS)
    log_message(f"{restored.name}: {[line for line in restored.read_log().splitlines() if 'Kept' in line]}")
    return [f"{missing_count} of {len(RUN_IDS)} runs are lost, although {survivor.name} held them"] * bool(missing_count)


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
