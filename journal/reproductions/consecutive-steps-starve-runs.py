#!/usr/bin/env python3
"""HANDLER-10, HANDLER-8: the runs of every node reach a busy worker whose handlers keep becoming free.

NODE_COUNT nodes and one worker with TASK_COUNT tasks. EXPORT_COUNT runs execute consecutive steps of STEP_MILLIS each.
Meanwhile eight runs that only return start one after another. CONTROL=1 starts only one export. AT_MOST_ONCE=1 makes the steps at-most-once.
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
            command, stdout=log, stderr=log, cwd=DIRECTORY, start_new_session=True)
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


def start_worker(name, *arguments):
    process = start_process(name, [JAVA_BIN / "java", "-cp", CLASS_PATH, "TestWorker",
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
import java.time.*;

public class TestWorker {
  record Input(String name, long stepMillis) {}

  static Object handleRun(WorkflowContext context, Input input) {
    for (int index = 0; input.stepMillis() > 0 && index < 1_000; index++) {
      context.step("page", Integer.class, "1".equals(System.getenv("AT_MOST_ONCE")) ? StepOptions.DEFAULT.atMostOnce() : StepOptions.DEFAULT, step -> {
        System.out.println("STEP " + input.name());
        Thread.sleep(input.stepMillis());
        return 0;
      });
    }
    return 0;
  }

  public static void main(String[] arguments) throws Exception {
    Worker worker = Worker.builder(ConnectionOptions.of(arguments[0])).maxConcurrentTasks(Integer.parseInt(arguments[1]))
        .register(WorkflowDefinition.of("order", Input.class, TestWorker::handleRun)).start();
    System.out.println(worker.awaitAttached(Duration.ofSeconds(50)) ? "ATTACHED" : "");
    worker.awaitTermination();
  }
}
"""
NODE_COUNT, TASK_COUNT, EXPORT_COUNT, STEP_MILLIS, TIMEOUT_SECONDS = (int(os.environ.get(name, default)) for name, default in dict(
    NODE_COUNT=3, TASK_COUNT=1, EXPORT_COUNT=1 if IS_CONTROL else 2, STEP_MILLIS=1_000, TIMEOUT_SECONDS=60).items())


def check_promise():
    compile_worker(SOURCE)
    start_cluster(NODE_COUNT)
    start_worker("worker", str(TASK_COUNT))
    for index in range(EXPORT_COUNT):
        start_run(f"export-{index}", "order", {"name": str(index), "stepMillis": STEP_MILLIS})
        time.sleep(STEP_MILLIS / 1000 / TASK_COUNT)
    time.sleep(5)
    for index in range(8):
        run_id = f"order-{index}"
        start_time = time.monotonic()
        step_count = read_log("worker").count("STEP")
        start_run(run_id, "order", {"name": run_id, "stepMillis": 0})
        status = "running"
        while status == "running" and time.monotonic() - start_time < TIMEOUT_SECONDS:
            status = describe_run(run_id, 1_000)["status"]
        print(f"{run_id} is {status} after {time.monotonic() - start_time:.1f} s, "
              f"in which {read_log('worker').count('STEP') - step_count} steps of exports started")
        if status != "completed":
            return False
    return True


run_case(check_promise)
