#!/usr/bin/env python3
"""HANDLER-4: a regular, fast crash loop of workers parks no correct run, also across a node restart or a deploy.

A supervisor kills the only worker 2 s after each attachment, until the run parks or 15 times. The run's step takes 5 s.
After the eighth kill the node restarts (TRIGGER=restart), or the workers get another build ID (TRIGGER=deploy).
With TRIGGER=parked, a build that throws has parked the run before the loop, which then hits the fixed build.
Then a worker stays up for 40 s. CONTROL=1 omits the trigger.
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
TRIGGER = None if IS_CONTROL else os.environ.get("TRIGGER", "restart")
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
    Worker worker = Worker.builder(ConnectionOptions.of(arguments[0]))
        .buildId(arguments[1])
        .register(WorkflowDefinition.of("order", Void.class, (context, input) -> {
          if (arguments[1].equals("throwing")) {
            throw new IllegalStateException("This build always throws");
          }
          context.step("book", step -> Thread.sleep(5_000));
          return "done";
        }))
        .start();
    System.out.println(worker.awaitAttached(Duration.ofSeconds(50)) ? "ATTACHED" : "");
    worker.awaitTermination();
  }
}
"""


def is_serving():
    try:
        return call_api("GET", "/v1/runs/order")[0] == 200
    except (OSError, http.client.HTTPException):
        return False


def is_parked_for_crashes():
    run = describe_run("order")
    return run["status"] == "parked" and run["failure"]["type"] == "WorkerCrash"


def restart_node(node):
    os.kill(node["pid"], signal.SIGTERM)
    wait_until(lambda: not Path(f"/proc/{node['pid']}").exists(), 60, "exit of the node")
    start_process("node", node["command"])
    wait_until(is_serving, 60, "restart of the node")


def check_promise():
    compile_worker(SOURCE)
    node = start_cluster(1)[0]
    start_run("order", "order")
    if os.environ.get("TRIGGER") == "parked":
        worker = start_worker("throwing", "throwing")
        wait_until(lambda: describe_run("order")["status"] == "parked", 30, "parking")
        worker.kill()
    build_id = "first"
    kill_count = 0
    while kill_count < 15 and not is_parked_for_crashes():
        worker = start_worker(f"worker{kill_count}", build_id)
        time.sleep(2)
        worker.kill()
        worker.wait()
        kill_count += 1
        time.sleep(1)
        if kill_count == 8 and TRIGGER == "restart":
            restart_node(node)
        elif kill_count == 8 and TRIGGER == "deploy":
            build_id = "second"
    print(f"status after {kill_count} kills: {describe_run('order')['status']}")
    start_worker("healthy", build_id)
    describe_run("order", 20_000)
    run = describe_run("order", 20_000)
    print(f"with a healthy worker: {run}")
    return run["status"] == "completed"


run_case(check_promise)
