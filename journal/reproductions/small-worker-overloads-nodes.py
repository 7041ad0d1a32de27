#!/usr/bin/env python3
"""HANDLER-8 and LIMIT-5: the backlog of one workflow's worker must not get other workflows' sends refused.

The only worker of the workflow `import` has maxConcurrentTasks(TASKS). A client starts RATE runs of it a
second, each with STEPS steps of 1 ms. Another client sends 20 events a second to runs of another workflow.
CONTROL=1 starts no worker, so that the backlog is even larger.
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


TASK_COUNT = int(os.environ.get("TASKS", "4"))
STEP_COUNT = int(os.environ.get("STEPS", "5"))
STARTS_PER_SECOND = int(os.environ.get("RATE", "1000"))
LOAD_SECONDS = 40
JAVA_SOURCE = """
import dev.mailrun.sdk.*;
import dev.mailrun.sdk.worker.Worker;
import dev.mailrun.sdk.workflow.WorkflowDefinition;

public class Application {
  public static void main(String[] arguments) throws Exception {
    var connection = ConnectionOptions.of(arguments[0].split(","));
    int count = Integer.parseInt(arguments[2]);
    if (arguments[1].equals("load")) {
      var client = MailrunClient.builder(connection).build();
      long startTime = System.currentTimeMillis();
      for (long index = 0; ; index++) {
        Thread.sleep(Math.max(0, startTime + index * 1000 / count - System.currentTimeMillis()));
        client.startAsync("import-" + index, "import", Integer.valueOf(arguments[3]));
      }
    }
    Worker.builder(connection)
        .maxConcurrentTasks(count)
        .register(WorkflowDefinition.of("import", Integer.class, (context, stepCount) -> {
          for (int index = 0; index < stepCount; index++) {
            context.step("write", step -> Thread.sleep(1));
          }
          return stepCount;
        }))
        .start()
        .awaitTermination();
  }
}
"""


def read_cpu_seconds(cluster):
    fields = [Path(f"/proc/{process.pid}/stat").read_text().rsplit(")", 1)[1].split() for process in cluster.nodes.values()]
    return sum(int(field[11]) + int(field[12]) for field in fields) / os.sysconf("SC_CLK_TCK")


def check_promise(cluster):
    cluster.form_cluster()
    for index in range(50):
        cluster.call_api("PUT", f"/v1/runs/order-{index}", {"workflow": "shipment", "input": {}})
    if not IS_CONTROL:
        cluster.start_java("worker", "worker", TASK_COUNT)
    cluster.start_java("load", "load", STARTS_PER_SECOND, STEP_COUNT)
    refusal_count = 0
    for _ in range(LOAD_SECONDS // 5):
        counts = {}
        start_time, start_cpu_seconds = time.monotonic(), read_cpu_seconds(cluster)
        while time.monotonic() < start_time + 5:
            status, _ = cluster.send_request("POST", f"/v1/runs/order-{sum(counts.values()) % 50}/events/scan", {})
            counts[status] = counts.get(status, 0) + 1
            time.sleep(0.05)
        core_count = (read_cpu_seconds(cluster) - start_cpu_seconds) / (time.monotonic() - start_time) / 3
        log_message(f"Statuses of the other workflow's sends: {counts}; {core_count:.2f} cores a node")
        refusal_count += counts.get(429, 0)
    return refusal_count == 0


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
