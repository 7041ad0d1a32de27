#!/usr/bin/env python3
"""CHILD-1: each child of a batch starts once.

Two of four nodes pause for 20 s while batches of child starts are unanswered. The run retention is 5 s.
CONTROL=1 sets it to 5 minutes.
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
from collections import Counter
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


PARENT_COUNT, CHILD_COUNT = 150, 200
WORKER_SOURCE = """
import dev.mailrun.sdk.*;
import dev.mailrun.sdk.worker.*;
import dev.mailrun.sdk.workflow.*;
import java.util.stream.IntStream;

public class BatchWorker {
  public static void main(String[] arguments) throws Exception {
    Worker.builder(ConnectionOptions.of(arguments))
        .register(WorkflowDefinition.of("parent", Void.class, (context, unused) -> {
          String runId = context.runId();
          context.awaitResults(context.startChildren(IntStream.range(0, 10)
              .mapToObj(index -> new ChildRequest(runId + "-first-" + index, "child", 0)).toList(), int.class));
          context.waitFor(EventKey.of("start", int.class));
          return context.awaitResults(context.startChildren(IntStream.range(0, %d)
              .mapToObj(index -> new ChildRequest(runId + "-" + index, "child", 0)).toList(), int.class)).size();
        }))
        .register(WorkflowDefinition.of("child", Integer.class, (context, unused) -> {
          String runId = context.runId();
          context.step("ship", step -> System.out.println("SHIP " + runId + " " + step.idempotencyKey()));
          return 0;
        }))
        .start()
        .awaitTermination();
  }
}
""" % CHILD_COUNT


def check_promise(cluster):
    def signal_nodes(indexes, signal_number):
        for index in indexes:
            cluster.nodes[index].send_signal(signal_number)

    def describe_parents():
        return [cluster.send_request("GET", path)[1] for path in paths]

    retention = "5m" if IS_CONTROL else "5s"
    cluster.form_cluster(4, [f"--run-retention={retention}", f"--history-retention={retention}"], ["--partition-count=16"])
    (cluster.directory / "BatchWorker.java").write_text(WORKER_SOURCE)
    cluster.start_process("worker", [JAVA_HOME / "bin/java", "-Xmx512m", "-cp", f"{MAILRUN_HOME}/lib/*", "BatchWorker.java",
                                     *[f"127.0.0.1:{BASE_PORT + 10 * index + 1}" for index in range(4)]])
    paths = [f"/v1/runs/parent-{index}" for index in range(PARENT_COUNT)]
    for path in paths:
        cluster.call_api("PUT", path, {"workflow": "parent"})
    wait_until(lambda: all("'start'" in str(run.get("openWait")) for run in describe_parents()), 60)
    time.sleep(8)

    with ThreadPoolExecutor(PARENT_COUNT) as executor:
        signal_nodes((2, 3), signal.SIGSTOP)
        for path in paths:
            executor.submit(cluster.send_request, "POST", path + "/events/start", 0)
        time.sleep(0.7)
        signal_nodes((0, 1), signal.SIGSTOP)
        signal_nodes((2, 3), signal.SIGCONT)
        time.sleep(20)
        log_message(f"{cluster.read_log('worker').count('SHIP') - 10 * PARENT_COUNT} children ran before the end of the pause")
        signal_nodes((0, 1), signal.SIGCONT)
    time.sleep(20)
    steps = {tuple(line.split()[1:]) for line in cluster.read_log("worker").splitlines() if line.startswith("SHIP")}
    repeated_ids = [run_id for run_id, count in Counter(step[0] for step in steps).items() if count > 1]
    log_message(f"{len(repeated_ids)} of {len(steps)} children executed their step under two idempotency keys: {repeated_ids[:5]}")
    return not repeated_ids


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
