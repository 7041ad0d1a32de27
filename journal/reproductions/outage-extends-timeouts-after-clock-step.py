#!/usr/bin/env python3
"""P7 and TIME-4: a forward step of the wall clocks is ignored, so an outage does not extend timeouts.

All wall clocks step forward by an hour and stay there. Runs open waits, and two of three nodes are killed
and restarted. The waits are due after the cluster has recovered.
CONTROL=1 leaves out the step. Needs cc.
Exit status: 0 if the promise held, 1 if the bug showed, 2 if undecided.
"""

import http.client
import json
import os
import shutil
import signal
import struct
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
LAUNCHER = MAILRUN_HOME / "bin" / "mailrun"
JAVA_HOME = Path(subprocess.check_output([MAILRUN_HOME / "scripts" / "find-jdk"], text=True).strip())
START_TIME = time.monotonic()


def log_message(message):
    print(f"[{time.monotonic() - START_TIME:5.1f}] {message}", flush=True)


def wait_until(predicate, timeout_seconds, interval_seconds=0.1):
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"predicate is false after timeout_seconds={timeout_seconds}")
        time.sleep(interval_seconds)
    return result


class Cluster:
    """Owns a temporary directory and the processes of the nodes, workers and clients."""

    def __init__(self):
        self.directory = Path(tempfile.mkdtemp(prefix="mailrun-reproduction-"))
        self.processes = []
        self.nodes = {}
        self.node_count = 0
        self.node_options = []

    def start_process(self, name, command):
        # A node rejects unknown MAILRUN_ variables.
        environment = {key: value for key, value in os.environ.items() if not key.startswith("MAILRUN_")}
        with open(self.directory / f"{name}.log", "ab") as log_file:
            process = subprocess.Popen([str(part) for part in command], cwd=self.directory, stdout=log_file,
                                       stderr=subprocess.STDOUT, env={**environment, "JAVA_HOME": str(JAVA_HOME)})
        self.processes.append(process)
        return process

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text(errors="replace")

    def start_node(self, index):
        seeds = ",".join(f"127.0.0.1:{BASE_PORT + 10 * seed + 2}" for seed in range(self.node_count))
        self.nodes[index] = self.start_process(f"node{index}", [
            LAUNCHER, f"-J-Djava.io.tmpdir={self.directory}", *os.environ.get("NODE_JVM_OPTIONS", "").split(), "server", f"--name=node{index}",
            f"--data-dir=data{index}", f"--port={BASE_PORT + 10 * index}", f"--seeds={seeds}", "--warm-up=0s",
            f"--zone=zone{index % 3}", *self.node_options])

    def run_cli(self, *arguments):
        return self.start_process("cli", [LAUNCHER, *arguments, f"--url=http://127.0.0.1:{BASE_PORT}"]).wait()

    def form_cluster(self, node_count=3, node_options=(), init_options=()):
        self.node_count = node_count
        self.node_options = node_options
        for index in range(node_count):
            self.start_node(index)
        wait_until(lambda: all(self.send_request("GET", "/health/live", node=index)[0] == 200
                               for index in range(node_count)), 60)
        if self.run_cli("cluster", "init", f"--nodes={node_count}", "--wait=60s", *init_options) != 0:
            raise RuntimeError("cluster init failed: " + self.read_log("cli"))

    def send_request(self, method, path, body=None, node=0):
        """Returns the HTTP status, which is 0 after a connection error, and the body, parsed if it is JSON."""
        connection = http.client.HTTPConnection("127.0.0.1", BASE_PORT + 10 * node, timeout=15)
        try:
            connection.request(method, path, None if body is None else json.dumps(body),
                               {} if body is None else {"Content-Type": "application/json"})
            response = connection.getresponse()
            data = response.read()
            is_json = "json" in response.getheader("Content-Type", "")
            return response.status, json.loads(data) if is_json else data
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        finally:
            connection.close()

    def call_api(self, method, path, body=None, node=0):
        """Returns the body of a 2xx response, and repeats the request after a retryable error."""
        for _ in range(100):
            status, response = self.send_request(method, path, body, node)
            if 200 <= status < 300:
                return response
            if status not in (0, 429, 503):
                break
            time.sleep(0.2)
        raise RuntimeError(f"{method} {path} returned {status}: {response}")

    def release_resources(self):
        for process in self.processes:
            process.kill()
            process.wait()
        if os.environ.get("LOG_DIRECTORY"):
            os.makedirs(os.environ["LOG_DIRECTORY"], exist_ok=True)
            for log_path in self.directory.glob("*.log"):
                shutil.copy(log_path, os.environ["LOG_DIRECTORY"])
        shutil.rmtree(self.directory, ignore_errors=True)


RUN_COUNT = 60
OUTAGE_SECONDS = 15
TIMEOUT_SECONDS = 45
THROTTLE_SECONDS = float(os.environ.get("THROTTLE_SECONDS", "0.13"))


def check_promise(cluster):
    def list_open_runs():
        return [index for index in range(RUN_COUNT) if cluster.call_api("GET", f"/v1/runs/run-{index}")["openWait"]]

    offset_path = cluster.directory / "offsets"
    offset_path.write_bytes(bytes(16))
    library_path = cluster.directory / "clock_offsets.so"
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library_path,
                    Path(__file__).resolve().parent / "core-check" / "clock_offsets.c"], check=True)
    os.environ.update(LD_PRELOAD=str(library_path), CLOCK_OFFSET_FILE=str(offset_path))
    cluster.form_cluster(3)
    cluster.start_process("worker", [LAUNCHER, "worker", f"--addresses=127.0.0.1:{BASE_PORT + 1}"])
    time.sleep(2)
    if not IS_CONTROL:
        with open(offset_path, "r+b") as offset_file:
            offset_file.write(struct.pack("q", 3600 * 10**9))
    time.sleep(3)
    for index in range(RUN_COUNT):
        cluster.call_api("PUT", f"/v1/runs/run-{index}", {
            "workflow": "wait-sequence", "input": {"waits": [{"name": "payment", "timeoutMs": TIMEOUT_SECONDS * 1000}]}})
    wait_until(lambda: len(list_open_runs()) == RUN_COUNT, 10)
    due_time = time.monotonic() + TIMEOUT_SECONDS
    # node0 misses entries, so that a restarted node must win each election.
    cluster.nodes[0].send_signal(signal.SIGSTOP)
    time.sleep(4)
    for index in (1, 2):
        cluster.nodes[index].kill()
    cluster.nodes[0].send_signal(signal.SIGCONT)
    time.sleep(OUTAGE_SECONDS)
    cluster.start_node(1)
    # Throttles node0 like a CPU quota, which makes the first clock round trips slow.
    while cluster.send_request("GET", "/health/ready", node=1)[0] != 200 and time.monotonic() < due_time:
        cluster.nodes[0].send_signal(signal.SIGSTOP)
        time.sleep(THROTTLE_SECONDS)
        cluster.nodes[0].send_signal(signal.SIGCONT)
        time.sleep(0.02)
    cluster.start_node(2)
    wait_until(lambda: all(cluster.send_request("GET", "/health/ready", node=index)[0] == 200 for index in range(3)),
               due_time - time.monotonic())
    log_message(f"All nodes are ready {due_time - time.monotonic():.1f} s before the last wait is due")
    time.sleep(due_time + 6 - time.monotonic())
    late_count = len(list_open_runs())
    log_message(f"6 s after that time, {late_count} of {RUN_COUNT} waits are open")
    if late_count:
        wait_until(lambda: not list_open_runs(), TIMEOUT_SECONDS)
        log_message(f"The last timeout was {time.monotonic() - due_time:.1f} s late")
    return late_count == 0


def main():
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    cluster = Cluster()
    try:
        exit_status = 0 if check_promise(cluster) else 1
    except Exception:
        traceback.print_exc()
        exit_status = 2
    finally:
        cluster.release_resources()
    log_message(["The promise held", "The bug showed", "Undecided"][exit_status])
    sys.exit(exit_status)


if __name__ == "__main__":
    main()
