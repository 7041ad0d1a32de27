#!/usr/bin/env python3
"""A run whose task needs a store read gets no task for as long as later runs wait for the worker.

The worker has TASK_COUNT handlers. QUEUED_COUNT runs with one step of about STEP_MILLIS are always queued.
One waiting run gets an event of 5 KB. With CONTROL=1 the event has 50 bytes.
"""
import http.client
import json
import os
import random
import re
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
        .register(WorkflowDefinition.of("shipment", Long.class, (context, stepMillis) -> {
          if (stepMillis == 0) {
            context.waitFor(EventKey.of("payment", byte[].class));
          }
          context.step("book-carrier", step -> {
            Thread.sleep(stepMillis);
            System.out.println("BOOKED " + context.runId());
          });
          return "booked";
        }))
        .start();
    System.out.println(worker.awaitAttached(Duration.ofSeconds(50)) ? "ATTACHED" : "");
    worker.awaitTermination();
  }
}
"""
TASK_COUNT = int(os.environ.get("TASK_COUNT", "1"))
QUEUED_COUNT = int(os.environ.get("QUEUED_COUNT", "20"))
STEP_MILLIS = int(os.environ.get("STEP_MILLIS", "100"))
EVENT_BYTES = 50 if IS_CONTROL else int(os.environ.get("EVENT_BYTES", "5000"))


def list_booked_indexes():
    return [int(index) for index in re.findall(r"BOOKED run-(\d+)", read_log("worker"))]


def check_promise():
    compile_worker(SOURCE)
    start_cluster(int(os.environ.get("NODE_COUNT", "1")))
    start_worker("worker", str(TASK_COUNT))
    start_run("paid", "shipment", 0)
    wait_until(lambda: describe_run("paid")["openWait"], 30, "open wait")
    started_count, first_later_index, event_time = 0, None, None
    start_time = time.monotonic()
    while "BOOKED paid" not in read_log("worker") and (event_time is None or time.monotonic() - event_time < 30):
        for _ in range(TASK_COUNT + QUEUED_COUNT + len(list_booked_indexes()) - started_count):
            start_run(f"run-{started_count}", "shipment", int(STEP_MILLIS * random.uniform(0.1, 1.9)))
            started_count += 1
        if event_time is None and time.monotonic() - start_time > 5:
            status, answer = call_api("POST", "/v1/runs/paid/events/payment", "x" * EVENT_BYTES)
            if status != 202:
                raise RuntimeError(f"the send got {status}: {answer}")
            first_later_index, event_time = started_count, time.monotonic()
        time.sleep(0.02)
    later_count = sum(index >= first_later_index for index in list_booked_indexes())
    print(f"{time.monotonic() - event_time:.1f} s after its event, the run is {describe_run('paid', 200)['status']},"
          f" and {later_count} runs that started after the event have completed")
    return later_count <= 5 * QUEUED_COUNT


run_case(check_promise)
