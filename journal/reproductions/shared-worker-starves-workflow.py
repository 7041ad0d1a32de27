#!/usr/bin/env python3
"""HANDLER-8, HANDLER-10, WAIT-9: workflows that share a busy worker all get tasks.

One worker with TASK_COUNT tasks hosts BUSY_COUNT workflows, each with a few runs that repeat a step of 20 ms,
and the workflow "order". Orders wait for a timeout, and then execute a step whose first attempt fails.
CONTROL=1 puts the same runs into one workflow.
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
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

public class TestWorker {
  static Object handleRun(WorkflowContext context, int timeoutMillis) {
    if (timeoutMillis == 0) {
      String runId = context.runId();
      context.step("work", step -> {
        System.out.println("STEP " + runId + " " + System.currentTimeMillis());
        Thread.sleep(10 + ThreadLocalRandom.current().nextInt(20));
      });
      return context.continueAsNew(0);
    }
    context.waitFor(EventKey.of("payment", String.class), WaitOptions.timeout(Duration.ofMillis(timeoutMillis)));
    context.step("cancel", step -> {
      if (step.attempt() == 1) {
        throw new IllegalStateException("The first attempt fails");
      }
    });
    return 0;
  }

  public static void main(String[] arguments) throws Exception {
    var builder = Worker.builder(ConnectionOptions.of(arguments[0])).maxConcurrentTasks(Integer.parseInt(arguments[1]));
    for (String workflow : arguments[2].split(",")) {
      builder.register(WorkflowDefinition.of(workflow, Integer.class, TestWorker::handleRun));
    }
    Worker worker = builder.start();
    System.out.println(worker.awaitAttached(Duration.ofSeconds(50)) ? "ATTACHED" : "");
    worker.awaitTermination();
  }
}
"""
TASK_COUNT, BUSY_COUNT, JOB_COUNT, ORDER_COUNT, OBSERVATION_SECONDS = (int(os.environ.get(name, default)) for name, default in dict(
    TASK_COUNT=4, BUSY_COUNT=6, JOB_COUNT=30, ORDER_COUNT=40, OBSERVATION_SECONDS=25).items())


def check_promise():
    compile_worker(SOURCE)
    start_cluster(1)
    busy_workflows = ["order" if IS_CONTROL else f"job{index}" for index in range(BUSY_COUNT)]
    start_worker("worker", str(TASK_COUNT), ",".join({"order", *busy_workflows}))
    order_ids = [f"order-{index}" for index in range(ORDER_COUNT)]
    for index, run_id in enumerate(order_ids):
        start_run(run_id, "order", 5_000 + 100 * index)
    wait_until(lambda: all(describe_run(run_id)["openWait"] for run_id in order_ids), 5, "open waits")
    deadlines = [describe_run(run_id)["openWait"]["deadline"] for run_id in order_ids]
    for index in range(JOB_COUNT):
        start_run(f"job-{index}", busy_workflows[index % BUSY_COUNT], 0)
    time.sleep(max(deadlines) / 1000 + OBSERVATION_SECONDS - time.time())
    end_time = int(time.time() * 1000)
    close_times = [describe_run(run_id).get("closedAt") for run_id in order_ids]
    delays = sorted((close_time or end_time) - deadline for close_time, deadline in zip(close_times, deadlines))
    step_times = {f"job-{index}": [max(deadlines)] for index in range(JOB_COUNT)}
    for fields in map(str.split, read_log("worker").splitlines()):
        if fields[:1] == ["STEP"] and max(deadlines) < int(fields[2]) < end_time:
            step_times[fields[1]].append(int(fields[2]))
    gap = max(second - first for times in step_times.values() for first, second in zip(times, times[1:] + [end_time]))
    print(f"{close_times.count(None)} of {ORDER_COUNT} orders are open; time from deadline to close: "
          f"median {delays[len(delays) // 2]} ms, maximum {delays[-1]} ms")
    print(f"steps per busy run: {[len(times) - 1 for times in step_times.values()]}; longest wait for a task: {gap} ms")
    return max(delays[-1], gap) <= 10_000


run_case(check_promise)
