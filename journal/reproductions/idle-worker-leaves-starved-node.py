#!/usr/bin/env python3
"""WAIT-9, HANDLER-10: a timeout reaches an idle worker within 5 s while over 64 other workers are busy.

BUSY_COUNT workers with one task and one workflow each execute a long step. Then a worker with 2,048 tasks attaches, and orders time out.
CONTROL=1 has 60 busy workers.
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
import java.time.*;

public class TestWorker {
  static Object handleRun(WorkflowContext context, long deadline) {
    if (deadline == 0) {
      context.step("export", step -> {
        System.out.println("STEP");
        Thread.sleep(600_000);
      });
    } else {
      context.waitFor(EventKey.of("payment", String.class), WaitOptions.deadline(Instant.ofEpochMilli(deadline)));
    }
    return 0;
  }

  public static void main(String[] arguments) throws Exception {
    Worker worker = null;
    for (int index = 0; index < Integer.parseInt(arguments[3]); index++) {
      var builder = Worker.builder(ConnectionOptions.of(arguments[0])).maxConcurrentTasks(Integer.parseInt(arguments[1]));
      for (String workflow : arguments[2].split(",")) {
        builder.register(WorkflowDefinition.of(workflow, Long.class, TestWorker::handleRun));
      }
      worker = builder.buildId("1").start();
      worker.awaitAttached(Duration.ofSeconds(50));
    }
    System.out.println("ATTACHED");
    worker.awaitTermination();
  }
}
"""
BUSY_COUNT, ORDER_COUNT, GAP_MILLIS, OBSERVATION_SECONDS = (int(os.environ.get(name, default)) for name, default in dict(
    BUSY_COUNT=60 if IS_CONTROL else 120, ORDER_COUNT=30, GAP_MILLIS=1000, OBSERVATION_SECONDS=15).items())


def check_promise():
    compile_worker(SOURCE)
    start_cluster(3)
    task_count, workflows = "1", "order"
    start_worker("worker", task_count, workflows, str(BUSY_COUNT), heap="2g")
    first_deadline = int(time.time() * 1000) + 35_000
    deadlines = {f"order-{index}": first_deadline + GAP_MILLIS * index for index in range(ORDER_COUNT)}
    for run_id, deadline in deadlines.items():
        start_run(run_id, "order", deadline)
    wait_until(lambda: all(describe_run(run_id)["openWait"] for run_id in deadlines), 10, "open waits")
    # The surplus runs use up the last credit that a full worker leaves on each node.
    for index in range(BUSY_COUNT + 60):
        start_run(f"export-{index}", "order", 0)
    wait_until(lambda: read_log("worker").count("STEP") == BUSY_COUNT, 18, "long steps")
    time.sleep(5)
    start_worker("idle", "2048", workflows, "1")
    time.sleep(max(deadlines.values()) / 1000 + OBSERVATION_SECONDS - time.time())
    end_time = int(time.time() * 1000)
    close_times = {run_id: describe_run(run_id).get("closedAt") for run_id in deadlines}
    delays = [(close_times[run_id] or end_time) - deadline for run_id, deadline in deadlines.items()]
    print(f"{read_log('worker').count('STEP')} long steps are running")
    print(f"{list(close_times.values()).count(None)} of {ORDER_COUNT} orders are open; milliseconds from deadline to close: {delays}")
    return max(delays) <= 5000


run_case(check_promise)
