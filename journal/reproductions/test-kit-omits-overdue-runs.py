#!/usr/bin/env python3
"""The test kit lists no run with an overdue wait, where a cluster lists one.

The run's timeouts are held, and its deadline has passed. CONTROL=1 omits withOverdueWait.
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
import dev.mailrun.testkit.TestEnvironment;
import java.time.Duration;
import java.util.List;

public class TestWorker {
  public static void main(String[] arguments) throws Exception {
    var payment = EventKey.of("payment", Integer.class);
    var order = WorkflowDefinition.of("order", Void.class, (context, input) -> {
      context.waitFor(payment);
      return context.waitFor(payment, WaitOptions.timeout(Duration.ofSeconds(1))) instanceof Received;
    });
    var connection = ConnectionOptions.of(arguments[0]);
    Worker worker = Worker.builder(connection).register(order).start();
    System.out.println(worker.awaitAttached(Duration.ofSeconds(50)) ? "ATTACHED" : "");
    var environment = new TestEnvironment().register(order);
    var clients = List.of(MailrunClient.builder(connection).build(), environment.getClient());
    for (MailrunClient client : clients) {
      client.start("order", "order", null);
      client.holdTimeouts("order");
      client.send("order", payment, 1);
    }
    Thread.sleep(8000);
    environment.advanceTime(Duration.ofSeconds(8));
    var filter = Boolean.parseBoolean(arguments[1]) ? RunFilter.ALL.withOverdueWait() : RunFilter.ALL;
    System.out.println("COUNTS " + clients.stream().map(client -> client.listRuns(filter).count()).toList());
  }
}
"""


def check_promise():
    compile_worker(SOURCE)
    start_cluster(1)
    start_worker("worker", str(not IS_CONTROL))
    wait_until(lambda: "COUNTS " in read_log("worker"), 60, "listing")
    run_counts = json.loads(read_log("worker").split("COUNTS ")[1].splitlines()[0])
    print(f"listed runs on the cluster and in the test kit: {run_counts}")
    return run_counts == [1, 1]


run_case(check_promise)
