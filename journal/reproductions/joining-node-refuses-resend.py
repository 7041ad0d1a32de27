#!/usr/bin/env python3
"""UPGRADE-1, DEAD-6: a valid re-send is not refused as invalid while some nodes run 0.1.0.

A node of this release joins a cluster of 0.1.0, and gets a re-send as soon as its HTTP port answers.
CONTROL=1 waits until the node is ready. MAILRUN_OLD_HOME is a built checkout of 7311692.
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
            home / "bin/mailrun", "-J-Xmx1500m", f"-J-Djava.io.tmpdir={WORK_DIRECTORY}", "server", "--name", self.name,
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


def find_violations():
    old_node, new_node = Node("old", 0, [0]), Node("new", 1, [0])
    form_cluster([old_node], Path(os.environ["MAILRUN_OLD_HOME"]).resolve())
    old_node.require_success("PUT", "/v1/runs/target", {"workflow": "refund", "input": ""})
    old_node.require_success("POST", "/v1/runs/source/events/payment?referenceId=1&startWorkflow=order", 1)
    old_node.require_success("POST", "/v1/runs/source/terminate")
    new_node.start()
    wait_until(lambda: new_node.send_request("GET", "/health/ready" if IS_CONTROL else "/health/live")[0] == 200)

    def try_resend():
        response = new_node.send_request("POST", "/v1/dead-letters/source/1/resend", {"runId": "target"})
        return None if response[0] in (0, 429, 503) else response

    status, document = wait_until(try_resend)
    log_message(f"the re-send answered {status}: {document}")
    return [] if status in (200, 202) else [f"a valid re-send got the final status {status}"]


run_case(find_violations)
