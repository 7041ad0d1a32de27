#!/usr/bin/env python3
"""DEPLOY-3, BACKUP-5: a restored run must take the branch that it took after the backup.

A build with a getVersion call is the only one at the backup. A build without it then executes the old branch,
and the first build serves the restored cluster. With CONTROL=1 the backup is taken after the old branch has started.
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
import com.fasterxml.jackson.annotation.*;
import dev.mailrun.sdk.*;
import dev.mailrun.sdk.worker.Worker;
import dev.mailrun.sdk.workflow.*;
import java.time.Duration;
import java.util.*;

public class TestWorker {
  public static void main(String[] arguments) throws Exception {
    Worker worker = Worker.builder(ConnectionOptions.of(arguments[0])).buildId(arguments[1])
        .register(WorkflowDefinition.of("order", Void.class, (context, input) -> {
          context.waitFor(EventKey.of("payment", Void.class));
          if (arguments[1].equals("new") && context.getVersion("carrier", 1) == 1) {
            context.step("ship-by-air", step -> System.out.println("SHIP air"));
          } else {
            context.step("ship-by-road", step -> {
              System.out.println("SHIP road");
              Thread.sleep(arguments[1].equals("old") ? 600_000 : 0);
            });
          }
          return "done";
        }))
        .start();
    System.out.println(worker.awaitAttached(Duration.ofSeconds(50)) ? "ATTACHED" : "");
    worker.awaitTermination();
  }
}
"""


def run_cli(*arguments):
    subprocess.run([HOME / "bin/mailrun", *arguments, f"--url=http://127.0.0.1:{BASE_PORT}"],
                   cwd=DIRECTORY, check=True, capture_output=True, timeout=120)


def stop_cluster():
    cluster = next(process for process in reversed(processes) if "dev" in process.args)
    os.killpg(cluster.pid, signal.SIGTERM)
    cluster.wait()
    time.sleep(2)
    (DIRECTORY / "cluster/cluster.json").unlink(missing_ok=True)


def check_promise():
    compile_worker(SOURCE)
    start_cluster(1)
    worker = start_worker("first", "new")
    start_run("order", "order")
    wait_until(lambda: describe_run("order")["openWait"], 30, "wait")
    worker.kill()
    worker.wait()
    call_api("POST", "/v1/runs/order/events/payment", {})
    if not IS_CONTROL:
        run_cli("backup", "runs.zip")
    worker = start_worker("old", "old")
    wait_until(lambda: "SHIP" in read_log("old"), 30, "step of the old branch")
    if IS_CONTROL:
        run_cli("backup", "runs.zip")
    worker.kill()
    stop_cluster()
    shutil.rmtree(DIRECTORY / "cluster")
    start_cluster(1)
    run_cli("restore", "runs.zip")
    start_worker("new", "new")
    if describe_run("order", 20_000)["status"] != "completed":
        raise RuntimeError("the run has not completed")
    branches = [line.split()[1] for line in (read_log("old") + read_log("new")).splitlines()
                if line.startswith("SHIP")]
    print("executed branches:", branches)
    return set(branches) == {"road"}


run_case(check_promise)
