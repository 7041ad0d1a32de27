#!/usr/bin/env python3
"""Slow steps of two workflows keep the timeouts of a third from their handler.

The worker has default settings and a heap of 2 GiB. 2,000 runs each of "booking" and "customs"
execute a fast step, and then a step that blocks for 60 s and returns a String. Meanwhile a run of
"payment" times out. With CONTROL=1 the slow step is the first and returns nothing, so no task
waits for a commit or for StepPacer.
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
from concurrent.futures import ThreadPoolExecutor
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

public class TestWorker {
  public static void main(String[] arguments) throws Exception {
    boolean returnsString = arguments[1].equals("string");
    Workflow<Void, String> slowWorkflow = (context, input) -> {
      if (returnsString) {
        context.step("validate", step -> {});
        return context.step("call-partner", String.class, step -> {
          Thread.sleep(60_000);
          return "done";
        });
      }
      context.step("call-partner", step -> Thread.sleep(60_000));
      return "done";
    };
    Worker worker = Worker.builder(ConnectionOptions.of(arguments[0]))
        .register(WorkflowDefinition.of("booking", Void.class, slowWorkflow))
        .register(WorkflowDefinition.of("customs", Void.class, slowWorkflow))
        .register(WorkflowDefinition.of("payment", Long.class, (context, timeoutMillis) -> {
          var outcome = (TimedOut<String>) context.waitFor(EventKey.of("payment", String.class),
              WaitOptions.timeout(Duration.ofMillis(timeoutMillis)));
          return Duration.between(outcome.deadline(), context.currentTime()).toMillis();
        }))
        .start();
    System.out.println(worker.awaitAttached(Duration.ofSeconds(50)) ? "ATTACHED" : "");
    worker.awaitTermination();
  }
}
"""


def check_promise():
    compile_worker(SOURCE)
    start_cluster(1)
    start_worker("worker", "void" if IS_CONTROL else "string", heap="2g")
    start_run("payment", "payment", 20_000)
    wait_until(lambda: describe_run("payment").get("openWait"), 20, "open wait")
    start_time = time.monotonic()
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda index: start_run(f"slow-{index}", ["booking", "customs"][index % 2]),
                      range(4_000)))
    print(f"started 4,000 runs in {time.monotonic() - start_time:.1f} s")
    run = describe_run("payment", 80_000)
    if run["status"] != "completed":
        print(f"the timeout has not reached its handler: {run}")
        return False
    print(f"the timeout reached its handler {run['result']} ms after the deadline; the limit is 5,000 ms")
    return run["result"] <= 5_000


run_case(check_promise)
