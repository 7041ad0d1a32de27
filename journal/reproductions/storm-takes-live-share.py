#!/usr/bin/env python3
"""WAIT-10, BRIEF-3: live runs overtake the tasks of a storm, also while another workflow has timers.

A worker executes about 80 tasks a second. 4,000 waits time out together, and 52 live runs start each second,
which is below the live share of 32/40. CONTROL=1 omits the other workflow, which has its own worker.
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
import java.util.concurrent.ThreadLocalRandom;

public class TestWorker {
  public static void main(String[] arguments) throws Exception {
    var builder = Worker.builder(ConnectionOptions.of(arguments[0]));
    if (arguments[1].equals("ticker")) {
      builder.register(WorkflowDefinition.of("ticker", Integer.class, (context, sleepMillis) -> {
        context.sleep(Duration.ofMillis(sleepMillis));
        return context.continueAsNew(sleepMillis);
      }));
    } else {
      builder.maxConcurrentTasks(16).register(WorkflowDefinition.of("order", Long.class, (context, deadline) -> {
        if (deadline > 0) {
          Duration timeout = Duration.ofMillis(Math.max(1, deadline - context.currentTime().toEpochMilli()));
          context.waitFor(EventKey.of("payment", String.class), WaitOptions.timeout(timeout));
        }
        context.step("work", step -> {
          System.out.println((deadline > 0 ? "STORM " : "LIVE ") + System.currentTimeMillis());
          Thread.sleep(100 + ThreadLocalRandom.current().nextInt(180));
        });
        return 0;
      }));
    }
    Worker worker = builder.start();
    System.out.println(worker.awaitAttached(Duration.ofSeconds(50)) ? "ATTACHED" : "");
    worker.awaitTermination();
  }
}
"""
LIVE_RATE, LIVE_SECONDS = 52, 30


def check_promise():
    compile_worker(SOURCE)
    start_cluster(1)
    start_worker("ticker", "ticker")
    start_worker("order", "order")
    deadline = time.time() + 20
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(lambda index: start_run(f"storm-{index}", "order", int(deadline * 1000)), range(4_000)))
    for index in range(0 if IS_CONTROL else 50):
        start_run(f"ticker-{index}", "ticker", 100 + index)
    time.sleep(deadline + 1 - time.time())
    with ThreadPoolExecutor(16) as executor:
        for index in range(LIVE_RATE * LIVE_SECONDS):
            time.sleep(max(0, deadline + 1 + index / LIVE_RATE - time.time()))
            executor.submit(start_run, f"live-{index}", "order", 0)
    log = read_log("order")
    print(f"steps in {LIVE_SECONDS} s: {log.count('LIVE')} live, {log.count('STORM')} of the storm")
    runs = [describe_run(f"live-{index}", 30_000) for index in range(0, LIVE_RATE * LIVE_SECONDS, 5)]
    delays = sorted(run["closedAt"] - run["startedAt"] for run in runs)
    print(f"duration of a live run: median {delays[len(delays) // 2]} ms, maximum {delays[-1]} ms")
    return delays[len(delays) // 2] < 1_500


run_case(check_promise)
