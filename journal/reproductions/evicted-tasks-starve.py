#!/usr/bin/env python3
"""HANDLER-10, END-2: every runnable run reaches a running worker of its workflow.

12,000 runs repeat a sleep of 500 ms and a step of 50 ms, on a worker with 64 tasks. A round of all runs takes about 10 s.
CONTROL=1 uses 2,000 runs, which fit half of the leader's queue, and 11 tasks, so a round takes as long.
Needs root and unshare, and runs in its own network namespace.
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


SOURCE = """
import dev.mailrun.sdk.*;
import dev.mailrun.sdk.worker.*;
import dev.mailrun.sdk.workflow.*;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

public class Application {
  public static void main(String[] arguments) throws Exception {
    var connection = ConnectionOptions.of(arguments[0]);
    try (var client = MailrunClient.builder(connection).build()) {
      for (int first = 0; first < Integer.parseInt(arguments[1]); first += 500) {
        IntStream.range(first, first + 500).mapToObj(index -> client.startAsync("poll-" + index, "poll", 0))
            .toList().forEach(CompletableFuture::join);
      }
    }
    int sleepMillis = Integer.parseInt(arguments[3]);
    Worker.builder(connection).maxConcurrentTasks(Integer.parseInt(arguments[2]))
        .register(WorkflowDefinition.of("poll", Integer.class, (context, input) -> context.loop("polls", Integer.class, 0, count -> {
          context.step("poll", int.class, step -> {
            System.out.println("STEP " + context.runId());
            Thread.sleep(50);
            return 0;
          });
          context.sleep(Duration.ofMillis(sleepMillis));
          return Loop.next(count + 1);
        }))).start().awaitTermination();
  }
}
"""
NODE_COUNT, PARTITION_COUNT, RUN_COUNT, TASK_COUNT, SLEEP_MILLIS = (int(os.environ.get(name, default)) for name, default in dict(
    NODE_COUNT=1, PARTITION_COUNT=1, RUN_COUNT=2000 if IS_CONTROL else 12000, TASK_COUNT=11 if IS_CONTROL else 64, SLEEP_MILLIS=500).items())


def check_promise(cluster):
    def list_steps():
        return [line for line in cluster.read_log("worker").split("\n")[:-1] if line.startswith("STEP")]

    cluster.form_cluster(NODE_COUNT, init_options=[f"--partition-count={PARTITION_COUNT}"])
    (cluster.directory / "Application.java").write_text(SOURCE)
    cluster.start_process("worker", [JAVA_HOME / "bin/java", "-Xmx1g", "-cp", f"{MAILRUN_HOME}/lib/*",
                                     "Application.java", f"127.0.0.1:{BASE_PORT + 1}", RUN_COUNT, TASK_COUNT, SLEEP_MILLIS])
    wait_until(list_steps, 60)
    for _ in range(6):
        time.sleep(10)
        steps = list_steps()
        log_message(f"{len(steps)} steps so far; {RUN_COUNT - len(set(steps))} of {RUN_COUNT} runs have had no task")
    return len(set(steps)) == RUN_COUNT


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
