#!/usr/bin/env python3
"""A run whose history needs a second page makes no progress while its worker has a backlog.

The worker has TASK_COUNT handlers, and two runs with one step of about STEP_MILLIS are always queued.
A run that has read three documents of 600 KB gets its last event. With CONTROL=1 the documents have 5 KB.
The other runs have inputs of 5 KB, so that all tasks need a store read (see prefetched-run-starves.py).
"""
import http.client
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

HOME = Path(os.environ["MAILRUN_HOME"]).resolve()
BASE_PORT = int(os.environ.get("BASE_PORT", "21000"))
IS_CONTROL = os.environ.get("CONTROL") == "1"
DIRECTORY = Path(tempfile.mkdtemp(prefix="mailrun-reproduction-"))
JAVA_BIN = Path(subprocess.check_output([HOME / "lib/find-jdk"], text=True).strip()) / "bin"
CLASS_PATH = f"{DIRECTORY}:{HOME}/lib/*"
processes = []


def start_process(name, command):
    with open(DIRECTORY / f"{name}.log", "ab") as log:
        process = subprocess.Popen(
            command, stdout=log, stderr=log, cwd=DIRECTORY, start_new_session=True,
            env={key: value for key, value in os.environ.items() if not key.startswith("MAILRUN_")})
    processes.append(process)
    return process


def wait_until(condition, timeout_seconds, description):
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"no {description} within {timeout_seconds} s")
        time.sleep(0.1)


def call_api(method, path, body=None, port=BASE_PORT):
    """Returns the status and the JSON body. Repeats a request that gets 429."""
    while True:
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=90)
        connection.request(method, path, None if body is None else json.dumps(body),
                           {"Content-Type": "application/json"})
        response = connection.getresponse()
        document = json.loads(response.read())
        connection.close()
        if response.status != 429:
            return response.status, document
        time.sleep(0.2)


def start_cluster(node_count):
    start_process("dev", [HOME / "bin/mailrun", "dev", f"--nodes={node_count}", "--workers=0",
                          f"--data-dir={DIRECTORY}/cluster", f"--base-port={BASE_PORT}"])
    description = DIRECTORY / "cluster/cluster.json"
    wait_until(description.exists, 120, "cluster")
    wait_until(lambda: call_api("GET", "/v1/runs/probe")[0] == 404, 60, "leader")
    return json.loads(description.read_text())["nodes"]


def compile_worker(source):
    (DIRECTORY / "TestWorker.java").write_text(source)
    subprocess.run([JAVA_BIN / "javac", "-proc:none", "-cp", CLASS_PATH, "TestWorker.java"],
                   cwd=DIRECTORY, check=True)


def read_log(name):
    return (DIRECTORY / f"{name}.log").read_text()


def start_worker(name, *arguments, heap="512m"):
    process = start_process(name, [JAVA_BIN / "java", f"-Xmx{heap}", "-cp", CLASS_PATH, "TestWorker",
                                   f"127.0.0.1:{BASE_PORT + 1}", *arguments])
    wait_until(lambda: "ATTACHED" in read_log(name), 60, f"attachment of {name}")
    return process


def start_run(run_id, workflow, run_input=None):
    status, document = call_api("PUT", f"/v1/runs/{run_id}", {"workflow": workflow, "input": run_input})
    if status not in (200, 201):
        raise RuntimeError(f"the start of {run_id} got {status}: {document}")


def describe_run(run_id, wait_millis=0):
    return call_api("GET", f"/v1/runs/{run_id}?waitMs={wait_millis}")[1]


def run_case(check_promise):
    try:
        exit_status = 0 if check_promise() else 1
    except Exception as error:
        print(f"undecided: {error!r}")
        exit_status = 2
    finally:
        for process in processes:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()
        time.sleep(1)
        if os.environ.get("KEEP_FILES") != "1":
            shutil.rmtree(DIRECTORY, ignore_errors=True)
    print(["the promise held", "the bug showed", "undecided"][exit_status])
    sys.exit(exit_status)


SOURCE = """
import dev.mailrun.sdk.*;
import dev.mailrun.sdk.worker.Worker;
import dev.mailrun.sdk.workflow.*;
import java.time.Duration;

public class TestWorker {
  public static void main(String[] arguments) throws Exception {
    Worker worker = Worker.builder(ConnectionOptions.of(arguments[0]))
        .maxConcurrentTasks(Integer.parseInt(arguments[1]))
        .register(WorkflowDefinition.of("shipment", String.class, (context, input) -> {
          long stepMillis = Long.parseLong(input.strip());
          if (stepMillis == 0) {
            System.out.println("REPLAY STARTED");
            for (int index = 0; index < Integer.parseInt(arguments[2]); index++) {
              context.waitFor(EventKey.of("document", byte[].class));
            }
            context.waitFor(EventKey.of("approval", byte[].class));
          }
          context.step("book-carrier", step -> Thread.sleep(stepMillis));
          return "booked";
        }))
        .start();
    System.out.println(worker.awaitAttached(Duration.ofSeconds(50)) ? "ATTACHED" : "");
    worker.awaitTermination();
  }
}
"""
TASK_COUNT = int(os.environ.get("TASK_COUNT", "1"))
STEP_MILLIS = int(os.environ.get("STEP_MILLIS", "2000"))
DOCUMENT_COUNT = int(os.environ.get("DOCUMENT_COUNT", "3"))
DOCUMENT_BYTES = 5000 if IS_CONTROL else int(os.environ.get("DOCUMENT_BYTES", "600000"))


def check_promise():
    compile_worker(SOURCE)
    start_cluster(int(os.environ.get("NODE_COUNT", "3")))
    first_worker = start_worker("first-worker", str(TASK_COUNT), str(DOCUMENT_COUNT))
    start_run("documents", "shipment", "0")
    for _ in range(DOCUMENT_COUNT):
        call_api("POST", "/v1/runs/documents/events/document", "x" * DOCUMENT_BYTES)
    wait_until(lambda: "approval" in str(describe_run("documents")["openWait"]), 60, "wait for the approval")
    # A deploy empties the cache of handlers.
    first_worker.terminate()
    first_worker.wait()
    start_worker("worker", str(TASK_COUNT), str(DOCUMENT_COUNT))
    open_run_ids, started_count, overtaking_count = [], 0, 0
    start_time, first_later_index = time.monotonic(), None
    while time.monotonic() - start_time < 70 and describe_run("documents")["status"] != "completed":
        for run_id in [run_id for run_id in open_run_ids if describe_run(run_id)["status"] == "completed"]:
            open_run_ids.remove(run_id)
            overtaking_count += first_later_index is not None and int(run_id[4:]) >= first_later_index
        while len(open_run_ids) < TASK_COUNT + 2:
            open_run_ids.append(f"run-{started_count}")
            start_run(open_run_ids[-1], "shipment", str(int(STEP_MILLIS * random.uniform(0.5, 1.5))).ljust(5000))
            started_count += 1
        if first_later_index is None and time.monotonic() - start_time > 10:
            first_later_index = started_count
            call_api("POST", "/v1/runs/documents/events/approval", "approved")
        time.sleep(0.1)
    status = describe_run("documents")["status"]
    print(f"{time.monotonic() - start_time - 10:.1f} s after its event, the run is {status}; its replay started"
          f" {read_log('worker').count('REPLAY STARTED')} times, and {overtaking_count} later runs completed")
    return status == "completed"


run_case(check_promise)
