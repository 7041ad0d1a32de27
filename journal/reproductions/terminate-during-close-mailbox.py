#!/usr/bin/env python3
"""DEAD-1: the unread events of a terminated run must follow the declared policy of its workflow.

The workflow forwards unread `payment` events and discards unread `scan` events. Its handler calls
closeMailbox, which records 1,000 events a commit. The worker dies between two of those commits, so
the handler has received no event, and the operator terminates the run.
CONTROL=1 kills the worker before the handler calls closeMailbox.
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


EVENT_COUNT = 30_000
JAVA_SOURCE = """
import dev.mailrun.sdk.*;
import dev.mailrun.sdk.worker.Worker;
import dev.mailrun.sdk.workflow.WorkflowDefinition;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;

public class Application {
  static final EventKey<byte[]> PAYMENT = EventKey.of("payment", byte[].class);
  static final EventKey<byte[]> SCAN = EventKey.of("scan", byte[].class);

  public static void main(String[] arguments) throws Exception {
    var connection = ConnectionOptions.of(arguments[0].split(","));
    if (arguments.length > 1) {
      sendEvents(connection, Integer.parseInt(arguments[1]));
      return;
    }
    Worker.builder(connection)
        .register(WorkflowDefinition.of("order", String.class, (context, input) -> {
          context.waitFor(EventKey.of("close", byte[].class));
          int eventCount = context.closeMailbox().size();
          System.out.println("closeMailbox returned");
          return eventCount;
        }).discardUnread(SCAN).forwardUnreadTo("refund"))
        .start()
        .awaitTermination();
  }

  static void sendEvents(ConnectionOptions connection, int eventCount) {
    try (var client = MailrunClient.builder(connection).build()) {
      var results = new ArrayList<CompletableFuture<SendResult>>();
      for (int index = 0; index < eventCount; index++) {
        results.add(client.sendAsync(
            "order", index % 100 == 0 ? PAYMENT : SCAN, new byte[10], ReferenceId.of("event-" + index)));
      }
      for (var result : results) {
        if (result.join() instanceof SendResult.Refused refused) {
          throw new IllegalStateException(refused.message());
        }
      }
    }
  }
}
"""


def count_event_states(cluster):
    counts = {}
    query = ""
    while True:
        page = cluster.call_api("GET", "/v1/runs/order/events?pageSize=1000" + query)
        for event in page["events"]:
            key = (event["name"], event["state"], event.get("cause"))
            counts[key] = counts.get(key, 0) + 1
        if page["nextPageToken"] is None:
            return counts
        query = "&pageToken=" + page["nextPageToken"]


def check_promise(cluster):
    def describe_run():
        return cluster.call_api("GET", "/v1/runs/order")

    cluster.form_cluster()
    worker = cluster.start_java("worker")
    cluster.call_api("PUT", "/v1/runs/order", {"workflow": "order", "input": ""})
    wait_until(lambda: describe_run()["openWait"], 30)
    if cluster.start_java("sender", EVENT_COUNT).wait() != 0:
        raise RuntimeError("the sender failed: " + cluster.read_log("sender"))
    if not IS_CONTROL:
        cluster.call_api("POST", "/v1/runs/order/events/close?referenceId=close", {})
        wait_until(lambda: describe_run()["unreadCount"] <= EVENT_COUNT - 5_000, 30, 0.001)
    worker.kill()
    worker.wait()
    if "closeMailbox returned" in cluster.read_log("worker"):
        raise RuntimeError("closeMailbox returned before the worker was killed")
    cluster.call_api("POST", "/v1/runs/order/terminate", {})
    wait_until(lambda: describe_run()["unreadCount"] == 0, 60)
    counts = count_event_states(cluster)
    log_message(f"events by name, state and cause: {counts}")
    return (counts.get(("payment", "forwarded", None)) == EVENT_COUNT // 100
            and counts.get(("scan", "discarded", None)) == EVENT_COUNT - EVENT_COUNT // 100)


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
