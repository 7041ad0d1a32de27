#!/usr/bin/env python3
"""CLIENT-1: on a Java 21 runtime with the modules that docs/reference/java-sdk.md lists, no worker reaches a secured cluster.

JAVA_21_HOME names a JDK 21. CONTROL=1 adds the module jdk.crypto.ec.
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
import java.nio.file.*;
import java.time.Duration;

public class TestWorker {
  public static void main(String[] arguments) throws Exception {
    var connection = ConnectionOptions.of(arguments[0]).withCaFile(Path.of("secrets/ca.crt"))
        .withAccessToken(Files.readString(Path.of("secrets/tokens/worker.token")));
    Worker worker = Worker.builder(connection)
        .register(WorkflowDefinition.of("order", Void.class, (context, input) -> "done"))
        .start();
    System.exit(worker.awaitAttached(Duration.ofSeconds(10)) ? 0 : 3);
  }
}
"""


def check_promise():
    sentence = (HOME / "docs/reference/java-sdk.md").read_text().split("`jlink`")[1].split("\n\n")[0]
    modules = [name for name in sentence.split("`") if name.startswith(("java.", "jdk."))]
    modules += ["jdk.crypto.ec"] if IS_CONTROL else []
    subprocess.run([Path(os.environ["JAVA_21_HOME"]) / "bin/jlink", "--add-modules", ",".join(modules),
                    "--output", DIRECTORY / "runtime"], check=True)
    # An application's SDK has no native TLS library.
    class_path = ":".join(["."] + [str(jar) for jar in HOME.glob("lib/*.jar") if "tcnative" not in jar.name])
    (DIRECTORY / "TestWorker.java").write_text(SOURCE)
    subprocess.run([JAVA_BIN / "javac", "--release=21", "-cp", class_path, "TestWorker.java"], cwd=DIRECTORY, check=True)
    start_process("credentials", [HOME / "bin/mailrun", "credentials", "create", "secrets"]).wait()
    start_process("dev", [HOME / "bin/mailrun", "dev", "--nodes=1", "--workers=0", "--data-dir=cluster",
                          f"--base-port={BASE_PORT}", "--credentials=secrets"])
    wait_until(lambda: "is ready" in read_log("dev"), 120, "cluster")
    exit_status = start_process("worker", [DIRECTORY / "runtime/bin/java", "-cp", class_path, "TestWorker",
                                           f"127.0.0.1:{BASE_PORT + 1}"]).wait()
    print(modules, read_log("worker")[-200:])
    if exit_status not in (0, 3):
        raise RuntimeError(f"the worker exited with {exit_status}")
    return exit_status == 0


run_case(check_promise)
