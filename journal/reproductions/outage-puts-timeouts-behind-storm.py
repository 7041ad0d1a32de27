#!/usr/bin/env python3
"""WAIT-10, HANDLER-8: the timeouts of other workflows overtake a storm.

600,000 waits share a deadline. Another workflow, on its own worker, has 20 timeouts a second. Two of three nodes
get SIGSTOP for 3 s, from 1 s after that deadline. CONTROL=1 leaves out the pause, and STORM_SIZE=0 the storm.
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
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

public class Application {
  public static void main(String[] arguments) throws Exception {
    var connection = ConnectionOptions.of(arguments[0]);
    String workflow = arguments[1];
    int runCount = Integer.parseInt(arguments[2]);
    long firstDeadline = Long.parseLong(arguments[3]);
    long intervalMillis = Long.parseLong(arguments[4]);
    var worker = Worker.builder(connection).register(WorkflowDefinition.of(workflow, Long.class, (context, deadline) -> {
      context.waitFor(EventKey.of("payment", String.class), WaitOptions.deadline(Instant.ofEpochMilli(deadline)));
      if (intervalMillis > 0) {
        System.out.println("TIMEOUT " + deadline + " " + System.currentTimeMillis());
      }
      return 0;
    })).start();
    try (var client = MailrunClient.builder(connection).build()) {
      for (int first = 0; first < runCount; first += 3000) {
        IntStream.range(first, Math.min(first + 3000, runCount))
            .mapToObj(index -> client.startAsync(workflow + "-" + index, workflow, firstDeadline + index * intervalMillis))
            .toList().forEach(CompletableFuture::join);
      }
    }
    System.out.println("STARTED");
    worker.awaitTermination();
  }
}
"""
STORM_SIZE = int(os.environ.get("STORM_SIZE", "600000"))
PAUSED_NODE_COUNT = int(os.environ.get("PAUSED_NODE_COUNT", "0" if IS_CONTROL else "2"))
ORDER_COUNT = 200


def check_promise(cluster):
    def list_timeouts():
        lines = cluster.read_log("order").split("\n")[:-1]
        return {int(fields[1]): int(fields[2]) for fields in map(str.split, reversed(lines)) if fields[:1] == ["TIMEOUT"]}

    cluster.form_cluster(3)
    (cluster.directory / "Application.java").write_text(SOURCE)
    deadline = int(time.time() * 1000) + 12_000 + STORM_SIZE // 30
    for workflow, run_count, interval_millis in (("order", ORDER_COUNT, 50), ("storm", STORM_SIZE, 0)):
        cluster.start_process(workflow, [JAVA_HOME / "bin/java", "-Xmx1g", "-cp", f"{MAILRUN_HOME}/lib/*", "Application.java",
                                         f"127.0.0.1:{BASE_PORT + 1}", workflow, run_count, deadline, interval_millis])
    wait_until(lambda: "STARTED" in cluster.read_log("storm"), deadline / 1000 - 2 - time.time())
    log_message(f"all runs have started, {deadline / 1000 - time.time():.1f} s before the deadline")
    time.sleep(deadline / 1000 + 1 - time.time())
    for signal_number in (signal.SIGSTOP, signal.SIGCONT):
        for index in range(PAUSED_NODE_COUNT):
            cluster.nodes[index].send_signal(signal_number)
        time.sleep(3 if signal_number == signal.SIGSTOP else 0)
    recovery_time = int(time.time() * 1000) if PAUSED_NODE_COUNT else 0
    wait_until(lambda: len(list_timeouts()) == ORDER_COUNT, 180)
    delays = [handler_time - max(order_deadline, recovery_time) for order_deadline, handler_time in list_timeouts().items()]
    log_message(f"{sum(delay > 5000 for delay in delays)} of {ORDER_COUNT} timeouts reached their handlers over 5 s after "
                f"both the deadline and the recovery; the longest delay was {max(delays)} ms")
    return max(delays) <= 5000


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
