#!/usr/bin/env python3
"""P7, WAIT-9: a timeout reaches its handler within 5 s once the nodes are healthy and a worker is attached.

Three nodes and their worker are killed, and 40 timeouts fall due. The nodes restart. Once they answer, 16 new workers
start, one every 0.7 s. CONTROL=1 starts only the first of them.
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


RUN_COUNT = 40
WORKER_SOURCE = """
import dev.mailrun.sdk.*;
import dev.mailrun.sdk.worker.*;
import dev.mailrun.sdk.workflow.*;
import java.nio.file.*;
import java.time.Duration;

public class OrderWorkers {
  public static void main(String[] arguments) throws Exception {
    while (Files.exists(Path.of("outage"))) {
      Thread.sleep(10);
    }
    for (int index = 0; index < Integer.parseInt(arguments[1]); index++) {
      Worker worker = Worker.builder(ConnectionOptions.of(arguments[0].split(","))).buildId("build")
          .register(WorkflowDefinition.of("order", Void.class, (context, unused) -> {
            context.waitFor(EventKey.of("payment", String.class), WaitOptions.timeout(Duration.ofSeconds(5)));
            context.step("cancel", step -> System.out.println("TIMEOUT " + System.currentTimeMillis()));
            return 0;
          }))
          .start();
      if (worker.awaitAttached(Duration.ofSeconds(30))) {
        System.out.println("ATTACHED " + System.currentTimeMillis());
      }
      Thread.sleep(700);
    }
    Thread.sleep(600_000);
  }
}
"""


def check_promise(cluster):
    def start_workers(name, worker_count):
        addresses = ",".join(f"127.0.0.1:{BASE_PORT + 10 * index + 1}" for index in range(3))
        return cluster.start_process(name, [JAVA_HOME / "bin/java", "-Xmx1g", "-cp", f"{MAILRUN_HOME}/lib/*",
                                            "OrderWorkers.java", addresses, worker_count])

    def list_times(name, label):
        return [int(line.split()[1]) for line in cluster.read_log(name).splitlines() if line.startswith(label)]

    cluster.form_cluster(3)
    (cluster.directory / "OrderWorkers.java").write_text(WORKER_SOURCE)
    old_worker = start_workers("old-worker", 1)
    wait_until(lambda: list_times("old-worker", "ATTACHED"), 60)
    paths = [f"/v1/runs/order-{index}" for index in range(RUN_COUNT)]
    for path in paths:
        cluster.call_api("PUT", path, {"workflow": "order"})
    for path in paths:
        wait_until(lambda: cluster.call_api("GET", path)["openWait"], 4)
    for process in [*cluster.nodes.values(), old_worker]:
        process.kill()
        process.wait()
    (cluster.directory / "outage").touch()
    start_workers("new-workers", 1 if IS_CONTROL else 16)
    time.sleep(5)
    for index in range(3):
        cluster.start_node(index)
    for path in paths:
        cluster.call_api("GET", path)
    healthy_time = int(time.time() * 1000)
    (cluster.directory / "outage").unlink()

    wait_until(lambda: len(list_times("new-workers", "TIMEOUT")) >= RUN_COUNT, 60)
    ready_time = max(healthy_time, list_times("new-workers", "ATTACHED")[0])
    delays = sorted(step_time - ready_time for step_time in list_times("new-workers", "TIMEOUT"))
    log_message(f"timeouts reached their handlers {delays[0]} to {delays[-1]} ms after all partitions answered and a worker attached")
    return delays[-1] <= 5_000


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
