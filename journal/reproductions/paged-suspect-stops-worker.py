#!/usr/bin/env python3
"""A worker pauses for 1.8 s while it replays the paged history of a run that was on two lost workers.

With TASK_COUNT=1 the worker has one handler. CONTROL=1 omits the pause, and LOSS_COUNT=1 the second loss.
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
            command, stdout=log, stderr=log, cwd=DIRECTORY, start_new_session=True,
            env={key: value for key, value in os.environ.items() if not key.startswith("MAILRUN_")})
    processes.append(process)
    return process


def wait_until(condition, timeout_seconds, description):
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"no {description} within {timeout_seconds} s")
        time.sleep(0.002)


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
    boolean isLastWorker = Boolean.parseBoolean(arguments[2]);
    Worker worker = Worker.builder(ConnectionOptions.of(arguments[0]))
        .maxConcurrentTasks(Integer.parseInt(arguments[1]))
        .register(WorkflowDefinition.of("shipment", Integer.class, (context, documentCount) -> {
          for (int index = 0; index < documentCount; index++) {
            context.waitFor(EventKey.of("document", byte[].class));
            System.out.println("DOCUMENT " + index);
          }
          context.step("book-carrier", step -> {
            System.out.println("STEP STARTED");
            Thread.sleep(isLastWorker ? 0 : 60_000);
          });
          return "booked";
        }))
        .start();
    System.out.println(worker.awaitAttached(Duration.ofSeconds(50)) ? "ATTACHED" : "");
    worker.awaitTermination();
  }
}
"""
TASK_COUNT = os.environ.get("TASK_COUNT", "2048")
LOSS_COUNT = int(os.environ.get("LOSS_COUNT", "2"))
DOCUMENT_COUNT = 20


def check_promise():
    compile_worker(SOURCE)
    start_cluster(1)
    start_run("documents", "shipment", DOCUMENT_COUNT)
    for _ in range(DOCUMENT_COUNT):
        call_api("POST", "/v1/runs/documents/events/document", "x" * 900_000)
    for index in range(LOSS_COUNT):
        lost_worker = start_worker(f"lost-worker-{index}", TASK_COUNT, "false")
        wait_until(lambda: "STEP STARTED" in read_log(f"lost-worker-{index}"), 30, "step")
        lost_worker.kill()
    worker = start_process("worker", [JAVA_BIN / "java", "-Xmx512m", "-cp", CLASS_PATH, "TestWorker",
                                      f"127.0.0.1:{BASE_PORT + 1}", TASK_COUNT, "true"])
    wait_until(lambda: "DOCUMENT 3" in read_log("worker"), 30, "replay")
    if not IS_CONTROL:
        worker.send_signal(signal.SIGSTOP)
        time.sleep(1.8)
        print(f"the worker paused after {read_log('worker').count('DOCUMENT')} of {DOCUMENT_COUNT} documents")
        worker.send_signal(signal.SIGCONT)
    time.sleep(3)
    start_run("other", "shipment", 0)
    statuses = [describe_run(run_id, 15_000)["status"] for run_id in ("documents", "other")]
    print(f"the run is {statuses[0]}, a later run is {statuses[1]}, and the worker's exit status is {worker.poll()}")
    print(*[line for line in read_log("worker").splitlines() if "Exception" in line][:3], sep="\n")
    return statuses == ["completed", "completed"] and worker.poll() is None


run_case(check_promise)
