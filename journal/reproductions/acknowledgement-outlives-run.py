#!/usr/bin/env python3
"""DEAD-5: a dead letter is listed, and keeps its payload, until it is acknowledged or re-sent.

A dead letter keeps a run beyond its retention. A gateway's connection loses its packets for 2.5 s while that letter is
acknowledged. A new run with the ID then leaves a dead letter. CONTROL=1 leaves out the loss.
Needs root, unshare, nft and ss, and runs in its own network namespace.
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
            *self.node_options])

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


RETENTION_SECONDS = 20
GATEWAY_INDEX = 1


def check_promise(cluster):
    def create_dead_letter(reference_id):
        path = f"/v1/runs/order/events/payment?referenceId={reference_id}&startWorkflow=refund"
        wait_until(lambda: cluster.send_request("POST", path, 1)[0] == 202, RETENTION_SECONDS + 10)
        cluster.call_api("POST", "/v1/runs/order/terminate", {})

    cluster.form_cluster(1, [f"--run-retention={RETENTION_SECONDS}s", "--history-retention=10s"])
    gateway = cluster.start_process("gateway", [LAUNCHER, "gateway", f"--port={BASE_PORT + 10 * GATEWAY_INDEX}",
                                                f"--addresses=127.0.0.1:{BASE_PORT + 1}"])
    create_dead_letter("first")
    time.sleep(RETENTION_SECONDS + 2)
    cluster.call_api("GET", "/v1/runs/order", node=GATEWAY_INDEX)
    ports = [fields[3].split(":")[-1] for fields in map(str.split, subprocess.check_output(["ss", "-Htnp"], text=True).splitlines())
             if f"pid={gateway.pid}," in fields[-1] and fields[4].endswith(f":{BASE_PORT + 1}")]
    time.sleep(0.2)
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=(
        "table inet faults {\nchain input { type filter hook input priority 0\n"
        f"tcp dport {BASE_PORT + 1} tcp sport {{ {','.join(ports)} }} {'accept' if IS_CONTROL else 'drop'}\n}}\n}}\n"))
    start_time = time.time()
    log_message(cluster.call_api("POST", "/v1/dead-letters/order/1/acknowledge", {}, GATEWAY_INDEX))
    create_dead_letter("second")
    time.sleep(max(0, start_time + 2.5 - time.time()))
    subprocess.run(["nft", "delete", "table", "inet", "faults"], check=True)
    time.sleep(RETENTION_SECONDS + 3)
    reference_ids = [letter["referenceId"] for letter in cluster.call_api("GET", "/v1/dead-letters")["deadLetters"]]
    log_message(f"dead letters: {reference_ids}; reading the run returns {cluster.send_request('GET', '/v1/runs/order')[0]}")
    return reference_ids == ["second"]


def main():
    if os.environ.get("IN_NAMESPACE") != "1":
        os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "IN_NAMESPACE": "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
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
