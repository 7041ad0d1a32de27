#!/usr/bin/env python3
"""HistoryReplayer and TestEnvironment fail for two handlers that a cluster executes correctly.

One has an open waitForBatch with maxEvents Integer.MAX_VALUE. The other calls awaitResults in a scope, for
children that it has awaited before. CONTROL=1 uses maxEvents 1000, and omits the earlier awaitResults.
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


CLASS_PATH += f":{HOME}/testkit/target/classes"
SOURCE = """
import dev.mailrun.sdk.*;
import dev.mailrun.sdk.worker.Worker;
import dev.mailrun.sdk.workflow.*;
import dev.mailrun.testkit.*;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

public class TestWorker {
  static final boolean IS_CONTROL = "1".equals(System.getenv("CONTROL"));

  public static void main(String[] arguments) throws Exception {
    var batch = WorkflowDefinition.of("batch", Void.class, (context, input) -> context.waitForBatch(
        List.of(EventKey.of("scan", Void.class)), IS_CONTROL ? 1000 : Integer.MAX_VALUE,
        WaitOptions.NO_TIMEOUT).size());
    var child = WorkflowDefinition.of("child", Void.class, (context, input) -> 1);
    var parent = WorkflowDefinition.of("parent", Void.class, (context, input) -> {
      var children = List.of(context.startChild("child", "child", null, Integer.class));
      if (!IS_CONTROL) {
        context.awaitResults(children);
      }
      int childCount = context.scope("count", Integer.class, () -> context.awaitResults(children).size());
      return context.step("report", Integer.class, step -> childCount);
    });
    switch (arguments[0]) {
      case "replayer" -> new HistoryReplayer(batch).replay(Path.of("batch.json"));
      case "environment" ->
          new TestEnvironment().register(parent, child).getClient().start("parent", "parent", null);
      default -> {
        Worker worker = Worker.builder(ConnectionOptions.of(arguments[0]))
            .register(batch).register(parent).register(child).start();
        System.out.println(worker.awaitAttached(Duration.ofSeconds(50)) ? "ATTACHED" : "");
        worker.awaitTermination();
      }
    }
  }
}
"""


def check_promise():
    compile_worker(SOURCE)
    start_cluster(1)
    start_worker("worker")
    start_run("parent", "parent")
    start_run("batch", "batch")
    wait_until(lambda: describe_run("batch")["openWait"], 30, "open wait")
    (DIRECTORY / "batch.json").write_bytes(subprocess.check_output(
        [HOME / "bin/mailrun", "history", f"--url=http://127.0.0.1:{BASE_PORT}", "--export", "batch"]))
    call_api("POST", "/v1/runs/batch/events/scan", {})
    wait_until(lambda: all(describe_run(run_id)["status"] == "completed" for run_id in ("batch", "parent")),
               30, "completion on the cluster")
    has_held = True
    for mode in ("replayer", "environment"):
        process = start_process(mode, [JAVA_BIN / "java", "-Xmx512m", "-cp", CLASS_PATH, "TestWorker", mode])
        has_held &= process.wait(120) == 0
        print(mode, [line[:170] for line in read_log(mode).splitlines() if "Exception in" in line] or "passed")
    return has_held


run_case(check_promise)
