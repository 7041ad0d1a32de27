#!/usr/bin/env python3
"""CHILD-9: deliveries to a partition without a majority do not delay others.

Two of five nodes are killed. Then runs send SIZE bytes each to runs of the partitions that have lost their
majority. The script measures re-sends of dead letters of 20 kB between healthy partitions.
CONTROL=1 gives the stuck sends one byte.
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

    def start_java(self, name, *arguments, heap="1g"):
        """Starts the class Application of JAVA_SOURCE. Its first argument lists the client addresses."""
        class_path = f"{MAILRUN_HOME}/lib/*:{self.directory}"
        source_path = self.directory / "Application.java"
        if not source_path.exists():
            source_path.write_text(JAVA_SOURCE)
            subprocess.run([JAVA_HOME / "bin" / "javac", "-proc:none", "-cp", class_path, source_path], check=True)
        addresses = ",".join(f"127.0.0.1:{BASE_PORT + 10 * index + 1}" for index in range(self.node_count))
        return self.start_process(name, [JAVA_HOME / "bin" / "java", f"-Xmx{heap}", "-XX:CICompilerCount=2",
                                         "-cp", class_path, "Application", addresses, *arguments])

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


STUCK_PAYLOAD_BYTES = 1 if IS_CONTROL else int(os.environ.get("SIZE", "500000"))
STUCK_SEND_COUNT = int(os.environ.get("COUNT", "300"))
JAVA_SOURCE = """
import dev.mailrun.sdk.*;
import dev.mailrun.sdk.worker.Worker;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.util.SplittableRandom;

public class Application {
  public record Transfer(String receiverId, int size) {}

  public static void main(String[] arguments) throws Exception {
    Worker.builder(ConnectionOptions.of(arguments[0].split(",")))
        .register(WorkflowDefinition.of("sender", Transfer.class, (context, transfer) -> {
          byte[] payload = new byte[transfer.size()];
          new SplittableRandom(1).nextBytes(payload);
          return context.send(transfer.receiverId(), EventKey.of("document", byte[].class), payload);
        }))
        .start()
        .awaitTermination();
  }
}
"""


def check_promise(cluster):
    def is_available(run_id):
        return cluster.send_request("GET", f"/v1/runs/{run_id}")[0] in (200, 404)

    def start_sender(receiver_id, size):
        run_id = healthy_ids.pop()
        cluster.call_api("PUT", f"/v1/runs/{run_id}", {"workflow": "sender", "input": {"receiverId": receiver_id, "size": size}})
        return run_id

    def create_dead_letter():
        run_id = healthy_ids.pop()
        cluster.call_api("POST", f"/v1/runs/{run_id}/events/document?startWorkflow=receiver", os.urandom(10_000).hex())
        cluster.call_api("POST", f"/v1/runs/{run_id}/terminate", {})
        return run_id

    def measure_send_seconds():
        start_time = time.monotonic()
        cluster.call_api("POST", f"/v1/dead-letters/{source_ids.pop()}/1/resend", {"runId": receiver_id})
        return round(time.monotonic() - start_time, 2)

    cluster.form_cluster(5)
    cluster.start_java("worker")
    for index in (3, 4):
        cluster.nodes[index].kill()
    time.sleep(3)
    run_ids = [f"run-{index}" for index in range(2 * STUCK_SEND_COUNT + 200)]
    with ThreadPoolExecutor(400) as executor:
        availability = dict(zip(run_ids, executor.map(is_available, run_ids)))
    healthy_ids = [run_id for run_id in run_ids if availability[run_id]]
    unavailable_ids = [run_id for run_id in run_ids if not availability[run_id]]
    receiver_id = healthy_ids.pop()
    cluster.call_api("PUT", f"/v1/runs/{receiver_id}", {"workflow": "receiver", "input": {}})
    source_ids = [create_dead_letter() for _ in range(12)]
    time.sleep(2)
    log_message(f"Seconds of healthy sends before: {[measure_send_seconds() for _ in range(6)]}")
    for index in range(STUCK_SEND_COUNT):
        start_sender(unavailable_ids[index % len(unavailable_ids)], STUCK_PAYLOAD_BYTES)
    time.sleep(10)
    durations = [measure_send_seconds() for _ in range(6)]
    log_message(f"Seconds of healthy sends beside {STUCK_SEND_COUNT} stuck ones of {STUCK_PAYLOAD_BYTES} bytes: {durations}")
    return max(durations) < 1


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
