#!/usr/bin/env python3
"""HANDLER-5: parked runs are retried when a new build attaches.

RUN_COUNT runs are parked by a build that throws. A canary with the fixed build attaches, and works through them.
Meanwhile the old build's worker restarts. CONTROL=1 omits that restart.
With TRIGGER=leader, a second worker of the old build attaches instead, and one node stops with SIGTERM.
OLD_WORKER_COUNT=120 needs no trigger, so use it with CONTROL=1.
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

public class TestWorker {
  public static void main(String[] arguments) throws Exception {
    for (int index = 1; index < Integer.parseInt(arguments[2]); index++) {
      startWorker(arguments);
    }
    Worker worker = startWorker(arguments);
    System.out.println(worker.awaitAttached(Duration.ofSeconds(50)) ? "ATTACHED" : "");
    worker.awaitTermination();
  }

  static Worker startWorker(String[] arguments) {
    return Worker.builder(ConnectionOptions.of(arguments[0])).buildId(arguments[1]).maxConcurrentTasks(16)
        .register(WorkflowDefinition.of("order", Integer.class, (context, input) -> {
          if (arguments[1].equals("old")) {
            throw new IllegalStateException("A bug of the old build");
          }
          context.step("book", step -> { Thread.sleep(400); });
          return 0;
        })).start();
  }
}
"""
RUN_COUNT = 300
CHANGES_LEADER = os.environ.get("TRIGGER") == "leader"


def count_parked_runs():
    return sum(describe_run(f"order-{index}")["status"] == "parked" for index in range(RUN_COUNT))


def check_promise():
    compile_worker(SOURCE)
    nodes = start_cluster(3)
    old_worker = start_worker("old", "old", os.environ.get("OLD_WORKER_COUNT", "1"), heap="2g")
    for index in range(RUN_COUNT):
        start_run(f"order-{index}", "order", index)
    wait_until(lambda: count_parked_runs() == RUN_COUNT, 30, "parked runs")
    # The third periodic retry is 70 to 105 s after the parking, and the fourth at least 150 s after it.
    time.sleep(108)
    start_worker("fixed", "fixed", "1")
    if not IS_CONTROL:
        if not CHANGES_LEADER:
            old_worker.kill()
            old_worker.wait()
        start_worker("restarted", "old", "1")
    if CHANGES_LEADER:
        os.kill(nodes[-1]["pid"], signal.SIGTERM)
    for _ in range(3):
        time.sleep(10)
        parked_count = count_parked_runs()
        print(f"{parked_count} of {RUN_COUNT} runs are parked")
    return parked_count == 0


run_case(check_promise)
