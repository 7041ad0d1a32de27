#!/usr/bin/env python3
"""HANDLER-8, HANDLER-10, END-2: every runnable run reaches a running worker of its workflow.

A worker with 4 tasks executes 60 runs that repeat a step of 50 ms and continue as new, so a round takes under 1 s.
20 more runs of that workflow wait for a timeout. An unrelated workflow on another worker sleeps in a loop.
CONTROL=1 leaves out the unrelated workflow. Needs root and unshare, and runs in its own network namespace.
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
import java.util.concurrent.ThreadLocalRandom;

public class Application {
  public static void main(String[] arguments) throws Exception {
    var builder = Worker.builder(ConnectionOptions.of(arguments[0]));
    if (arguments[1].equals("ticker")) {
      builder.register(WorkflowDefinition.of("ticker", Integer.class, (context, sleepMillis) -> {
        context.sleep(Duration.ofMillis(sleepMillis));
        return context.continueAsNew(sleepMillis);
      }));
    } else {
      int stepMillis = Integer.parseInt(arguments[3]);
      builder.maxConcurrentTasks(Integer.parseInt(arguments[2])).register(WorkflowDefinition.of("job", Integer.class, (context, timeoutMillis) -> {
        if (timeoutMillis > 0) {
          context.waitFor(EventKey.of("payment", String.class), WaitOptions.timeout(Duration.ofMillis(timeoutMillis)));
          return 0;
        }
        context.step("work", int.class, step -> {
          System.out.println("STEP " + context.runId() + " " + System.currentTimeMillis());
          Thread.sleep(stepMillis / 2 + ThreadLocalRandom.current().nextInt(stepMillis));
          return 0;
        });
        return context.continueAsNew(0);
      }));
    }
    builder.start().awaitTermination();
  }
}
"""
NODE_COUNT, TASK_COUNT, STEP_MILLIS, JOB_COUNT, TICKER_COUNT, OBSERVATION_SECONDS = (int(os.environ.get(name, default)) for name, default in dict(
    NODE_COUNT=1, TASK_COUNT=4, STEP_MILLIS=50, JOB_COUNT=60, TICKER_COUNT=50, OBSERVATION_SECONDS=30).items())


def check_promise(cluster):
    cluster.form_cluster(NODE_COUNT)
    (cluster.directory / "Application.java").write_text(SOURCE)
    for mode in ("ticker", "job"):
        cluster.start_process(mode, [JAVA_HOME / "bin/java", "-Xmx512m", "-cp", f"{MAILRUN_HOME}/lib/*",
                                     "Application.java", f"127.0.0.1:{BASE_PORT + 1}", mode, TASK_COUNT, STEP_MILLIS])
    for index in range(0 if IS_CONTROL else TICKER_COUNT):
        cluster.call_api("PUT", f"/v1/runs/ticker-{index}", {"workflow": "ticker", "input": 100 + index})
    paths = [f"/v1/runs/order-{index}" for index in range(20)]
    for index, path in enumerate(paths):
        cluster.call_api("PUT", path, {"workflow": "job", "input": 5000 + 100 * index})
    deadlines = [wait_until(lambda: cluster.call_api("GET", path)["openWait"], 60)["deadline"] for path in paths]
    for index in range(JOB_COUNT):
        cluster.call_api("PUT", f"/v1/runs/job-{index}", {"workflow": "job", "input": 0})
    time.sleep(max(deadlines) / 1000 - time.time() + OBSERVATION_SECONDS)
    end_time = int(time.time() * 1000)
    close_times = [cluster.call_api("GET", path).get("closedAt") for path in paths]
    delays = sorted((close_time or end_time) - deadline for close_time, deadline in zip(close_times, deadlines))
    step_times = {f"job-{index}": [max(deadlines)] for index in range(JOB_COUNT)}
    for fields in map(str.split, cluster.read_log("job").splitlines()):
        if fields[:1] == ["STEP"] and max(deadlines) < int(fields[2]) < end_time:
            step_times[fields[1]].append(int(fields[2]))
    gaps = sorted(max(second - first for first, second in zip(times, times[1:] + [end_time])) for times in step_times.values())
    step_counts = sorted(len(times) - 1 for times in step_times.values())
    log_message(f"{close_times.count(None)} of 20 timeouts have not reached their handlers; delays in ms: {delays}")
    log_message(f"{sum(step_counts)} steps, {step_counts[0]} to {step_counts[-1]} per run; longest wait for a task: {gaps[-1]} ms")
    return max(delays[-1], gaps[-1]) <= 5000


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
