#!/usr/bin/env python3
"""LIMIT-6: while disks are nearly full, waits and completions go on.

A parent waits for a child that sleeps and returns. Before the sleep ends, the nodes restart with a
min-free-disk above the free space. A sleeping run without a child shows that completions go on.
CONTROL=1 restarts the nodes with the default min-free-disk.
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


JAVA_SOURCE = """
import dev.mailrun.sdk.*;
import dev.mailrun.sdk.worker.Worker;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.time.Duration;

public class Application {
  public static void main(String[] arguments) throws Exception {
    Worker.builder(ConnectionOptions.of(arguments[0].split(",")))
        .register(WorkflowDefinition.of("parent", String.class,
            (context, input) -> context.startChild("child", "sleeper", input, String.class).awaitResult()))
        .register(WorkflowDefinition.of("sleeper", String.class, (context, input) -> {
          context.sleep(Duration.ofSeconds(15));
          return input;
        }))
        .start()
        .awaitTermination();
  }
}
"""


def check_promise(cluster):
    def get_run_status(run_id, wait_ms=0):
        return cluster.call_api("GET", f"/v1/runs/{run_id}?waitMs={wait_ms}")["status"]

    def restart_nodes(options):
        cluster.node_options = options
        for index in range(3):
            cluster.nodes[index].terminate()
            cluster.nodes[index].wait()
            cluster.start_node(index)
        wait_until(lambda: all(cluster.send_request("GET", "/health/ready", node=index)[0] == 200 for index in range(3)), 60)

    cluster.form_cluster()
    cluster.start_java("worker")
    cluster.call_api("PUT", "/v1/runs/parent", {"workflow": "parent", "input": "x"})
    cluster.call_api("PUT", "/v1/runs/sleeper", {"workflow": "sleeper", "input": "x"})
    wait_until(lambda: cluster.send_request("GET", "/v1/runs/child")[0] == 200, 30)
    restart_nodes([] if IS_CONTROL else ["--min-free-disk=1TiB"])
    if get_run_status("child") != "running":
        raise RuntimeError("the child closed before the restart ended")
    wait_until(lambda: get_run_status("child") == get_run_status("sleeper") == "completed", 30)
    log_message("The child and the run without a child have completed")
    statuses = [get_run_status("parent", 10_000) for _ in range(3)]
    log_message(f"Statuses of the parent after waits of 10 s: {statuses}")
    if statuses[-1] != "completed":
        restart_nodes([])
        log_message(f"With free space, the parent is {get_run_status('parent', 10_000)}")
    return statuses[-1] == "completed"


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
