#!/usr/bin/env python3
"""LIMIT-7: steps with large results that return together must not exhaust the heap of a node.

Each run has one step that waits for an external system (a file), and then returns 900,000 bytes.
It uses one node and four workers with a maximum heap of 12 GiB each, and writes about 3 GiB.
CONTROL=1 spreads the returns of the same steps over 40 s.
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

    def list_exited_nodes(self):
        return [index for index, process in self.nodes.items() if process.poll() is not None]

    def release_resources(self):
        for process in self.processes:
            process.kill()
            process.wait()
        if os.environ.get("LOG_DIRECTORY"):
            os.makedirs(os.environ["LOG_DIRECTORY"], exist_ok=True)
            for log_path in self.directory.glob("*.log"):
                shutil.copy(log_path, os.environ["LOG_DIRECTORY"])
        shutil.rmtree(self.directory, ignore_errors=True)


RUN_COUNT = int(os.environ.get("RUN_COUNT", "2500"))
NODE_COUNT = int(os.environ.get("NODE_COUNT", "1"))
WORKER_COUNT = int(os.environ.get("WORKER_COUNT", "4"))
JAVA_SOURCE = """
import dev.mailrun.sdk.ConnectionOptions;
import dev.mailrun.sdk.worker.Worker;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;

public class Application {
  static final byte[] DOCUMENT = new byte[900_000];
  static final CountDownLatch AVAILABLE = new CountDownLatch(1);

  static byte[] fetchDocument(int delayMillis) throws InterruptedException {
    System.out.println("step started");
    AVAILABLE.await();
    Thread.sleep(delayMillis);
    return DOCUMENT;
  }

  public static void main(String[] arguments) throws Exception {
    new SplittableRandom().nextBytes(DOCUMENT);
    Worker worker = Worker.builder(ConnectionOptions.of(arguments[0].split(",")))
        .register(WorkflowDefinition.of("fetch", Integer.class, (context, delayMillis) ->
            context.step("fetch", byte[].class, step -> fetchDocument(delayMillis)).length))
        .start();
    while (!Files.exists(Path.of("available"))) {
      Thread.sleep(20);
    }
    AVAILABLE.countDown();
    worker.awaitTermination();
  }
}
"""


def check_promise(cluster):
    cluster.form_cluster(NODE_COUNT)
    if os.environ.get("STOP_ONE_NODE") == "1":
        cluster.nodes.pop(NODE_COUNT - 1).kill()
    for index in range(WORKER_COUNT):
        cluster.start_java(f"worker{index}", heap="12g")
    time.sleep(3)

    def start_run(index):
        delay_millis = 40_000 * index // RUN_COUNT if IS_CONTROL else 0
        cluster.call_api("PUT", f"/v1/runs/run-{index}", {"workflow": "fetch", "input": delay_millis})

    with ThreadPoolExecutor(16) as executor:
        list(executor.map(start_run, range(RUN_COUNT)))
    wait_until(lambda: sum(cluster.read_log(f"worker{index}").count("step started")
                           for index in range(WORKER_COUNT)) >= RUN_COUNT * 0.95, 60)
    log_message(f"{RUN_COUNT} runs are started; releasing their steps")
    (cluster.directory / "available").touch()

    def is_finished():
        if cluster.list_exited_nodes():
            return True
        status, page = cluster.send_request("GET", "/v1/runs?status=running&pageSize=1000")
        return status == 200 and not page["runs"] and page["nextPageToken"] is None

    wait_until(is_finished, 150, 1)
    time.sleep(3)
    for index in cluster.list_exited_nodes():
        log_message(f"node{index} exited with status {cluster.nodes[index].returncode}: "
                    + cluster.read_log(f"node{index}").splitlines()[-1])
    return not cluster.list_exited_nodes()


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
