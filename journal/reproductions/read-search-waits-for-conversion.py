#!/usr/bin/env python3
"""PROGRESS: on a healthy node with a worker, a run that continues as new gets its next task.

A node of 0.1.0 with 20,000 idle long runs is upgraded. Six other runs, with 3,000 or 6,000 steps since their last
event, then continue as new. CONTROL=1 omits the idle runs. It takes about five minutes.
MAILRUN_OLD_HOME is a built checkout of 7311692.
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
JAVA_HOME = Path(subprocess.check_output([MAILRUN_HOME / "lib" / "find-jdk"], text=True).strip())
WORK_DIRECTORY = Path(tempfile.mkdtemp(prefix="mailrun-reproduction-"))
# A node rejects unknown MAILRUN_ variables.
CHILD_ENVIRONMENT = {key: value for key, value in os.environ.items() if not key.startswith("MAILRUN_")}
START_TIME = time.monotonic()
processes = []


def log_message(message):
    print(f"[{time.monotonic() - START_TIME:5.1f}] {message}", flush=True)


def poll_until(predicate, timeout_seconds):
    """Returns the first true value of predicate(), or its last value after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return result


def wait_until(predicate, timeout_seconds=90):
    if not (result := poll_until(predicate, timeout_seconds)):
        raise TimeoutError(f"predicate is false after timeout_seconds={timeout_seconds}")
    return result


def start_process(log_name, command):
    with open(WORK_DIRECTORY / f"{log_name}.log", "ab") as log_file:
        process = subprocess.Popen([str(part) for part in command], cwd=WORK_DIRECTORY, stdout=log_file,
                                   stderr=subprocess.STDOUT, env=CHILD_ENVIRONMENT)
    processes.append(process)
    return process


def stop_process(process, signal_number=signal.SIGTERM):
    process.send_signal(signal_number)
    process.wait(60)


def run_command(*command, check=True):
    result = subprocess.run([str(part) for part in command], cwd=WORK_DIRECTORY, env=CHILD_ENVIRONMENT, text=True,
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=180)
    if check and result.returncode != 0:
        raise RuntimeError(f"{command} exited with status {result.returncode}: {result.stdout}")
    return result


class Node:
    """A server process. port_index and seed_indexes select ports, in steps of 10 from BASE_PORT."""

    def __init__(self, name, port_index, seed_indexes, directory_name=None, options=()):
        self.name = name
        self.port = BASE_PORT + 10 * port_index
        self.url = f"http://127.0.0.1:{self.port}"
        self.seeds = ",".join(f"127.0.0.1:{BASE_PORT + 10 * index + 2}" for index in seed_indexes)
        self.data_directory = WORK_DIRECTORY / (directory_name or name)
        self.options = options
        self.process = None

    def start(self, home=MAILRUN_HOME):
        self.process = start_process(self.data_directory.name, [
            home / "bin/mailrun", "-J-Xmx1500m", f"-J-Djava.io.tmpdir={WORK_DIRECTORY}", "server", "--name", self.name,
            "--port", self.port, "--data-dir", self.data_directory, "--seeds", self.seeds, *self.options])

    def read_log(self):
        return (WORK_DIRECTORY / f"{self.data_directory.name}.log").read_text(errors="replace")

    def send_request(self, method, path, body=None):
        """Returns the HTTP status and the decoded body. The status is 0 after a connection error."""
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=15)
        try:
            connection.request(method, path, None if body is None else json.dumps(body).encode(),
                               {} if body is None else {"Content-Type": "application/json"})
            response = connection.getresponse()
            return response.status, json.loads(response.read())
        except (OSError, http.client.HTTPException) as error:
            return 0, {"error": str(error)}
        finally:
            connection.close()

    def require_success(self, method, path, body=None):
        def try_request():
            response = self.send_request(method, path, body)
            return None if response[0] in (0, 429, 503) else response
        status, document = wait_until(try_request)
        if not 200 <= status < 300:
            raise RuntimeError(f"{method} {path} answered {status}: {document}")
        return document

    def get_cluster_status(self):
        return self.require_success("GET", "/v1/cluster")


def form_cluster(nodes, home=MAILRUN_HOME, partition_count=4, init_options=()):
    for node in nodes:
        node.start(home)
    for node in nodes:
        wait_until(lambda: node.send_request("GET", "/health/live")[0] == 200)
    run_command(home / "bin/mailrun", "cluster", "init", "--url", nodes[0].url, "--nodes", len(nodes),
                "--partition-count", partition_count, "--wait", "90s", *init_options)


def run_case(find_violations):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    exit_status = 2
    try:
        violations = find_violations()
        for violation in violations:
            log_message(f"VIOLATION: {violation}")
        exit_status = 1 if violations else 0
    except Exception:
        traceback.print_exc()
    finally:
        for process in processes:
            process.kill()
            process.wait()
        if os.environ.get("KEEP_FILES") == "1":
            log_message(f"files are in {WORK_DIRECTORY}")
        else:
            shutil.rmtree(WORK_DIRECTORY, ignore_errors=True)
    log_message(["PASS: the promise held", "FAIL: the bug showed", "UNDECIDED"][exit_status])
    sys.exit(exit_status)


WORKER_SOURCE = """
import dev.mailrun.sdk.*;
import dev.mailrun.sdk.worker.*;
import dev.mailrun.sdk.workflow.*;

public class BatchWorker {
  static final EventKey<String> GO = EventKey.of("go", String.class);

  static String trackParcel(WorkflowContext context, Integer stepCount) {
    for (int index = 0; index < stepCount; index++) {
      context.step("item", String.class, step -> "x".repeat(20));
    }
    return context.waitFor(GO).payload();
  }

  static String processBatch(WorkflowContext context, Integer stepCount) {
    if (stepCount == 0) {
      return "done";
    }
    context.waitFor(GO);
    for (int index = 0; index < stepCount; index++) {
      context.step("item", step -> {});
    }
    context.startChild(context.runId() + "-approval", "parcel", 0, String.class).awaitResult();
    return context.continueAsNew(0);
  }

  public static void main(String[] arguments) throws Exception {
    Worker.builder(ConnectionOptions.of(arguments[0]))
        .buildId(arguments[1])
        .register(WorkflowDefinition.of("parcel", Integer.class, BatchWorker::trackParcel))
        .register(WorkflowDefinition.of("batch", Integer.class, BatchWorker::processBatch))
        .start()
        .awaitTermination();
  }
}
"""
IDLE_RUN_COUNT = 0 if IS_CONTROL else int(os.environ.get("IDLE_RUN_COUNT", "20000"))


def start_worker(home, node, build_id):
    class_directory = WORK_DIRECTORY / f"classes-{build_id}"
    (WORK_DIRECTORY / "BatchWorker.java").write_text(WORKER_SOURCE)
    run_command(JAVA_HOME / "bin/javac", "-proc:none", "-cp", f"{home}/lib/*", "-d", class_directory,
                "BatchWorker.java")
    return start_process(f"worker-{build_id}", [JAVA_HOME / "bin/java", "-Xmx1g", "-cp",
                         f"{class_directory}:{home}/lib/*", "BatchWorker", f"127.0.0.1:{node.port + 1}", build_id])


def find_violations():
    first_home = Path(os.environ["MAILRUN_OLD_HOME"]).resolve()
    node = Node("node", 0, [0])
    worker = start_worker(first_home, node, "first")
    form_cluster([node], first_home, partition_count=1)
    step_counts = {f"batch-{count}-{index}": count for count in (3000, 6000) for index in range(3)}
    for run_id, step_count in step_counts.items():
        node.require_success("PUT", f"/v1/runs/{run_id}", {"workflow": "batch", "input": step_count})
        node.require_success("POST", f"/v1/runs/{run_id}/events/go?referenceId=1", "")
    for index in range(IDLE_RUN_COUNT):
        node.require_success("PUT", f"/v1/runs/parcel-{index}", {"workflow": "parcel", "input": 500})
    for run_id in [*step_counts, *(f"parcel-{index}" for index in range(IDLE_RUN_COUNT))]:
        wait_until(lambda: node.require_success("GET", f"/v1/runs/{run_id}")["openWait"])
    log_message("all runs wait")
    stop_process(node.process)
    node.start()
    wait_until(lambda: node.get_cluster_status()["stateMachineVersion"] == 3)
    time.sleep(3)

    start_time = time.monotonic()
    for run_id in step_counts:
        node.require_success("POST", f"/v1/runs/{run_id}-approval/events/go?referenceId=1", "")
    delays = {}

    def record_completions():
        for run_id in step_counts.keys() - delays.keys():
            if node.require_success("GET", f"/v1/runs/{run_id}")["status"] == "completed":
                delays[run_id] = round(time.monotonic() - start_time, 1)
        return len(delays) == len(step_counts)

    wait_until(record_completions, 300)
    log_message(f"seconds until the next generation completed: {delays}")
    return [f"{run_id} had no task for {delay} s" for run_id, delay in delays.items() if delay > 5]


run_case(find_violations)
