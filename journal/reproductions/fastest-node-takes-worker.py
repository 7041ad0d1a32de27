#!/usr/bin/env python3
"""HANDLER-10, END-2: the runs of every node get tasks from a busy worker.

Three nodes and one worker with TASK_COUNT tasks. Each of RUN_COUNT runs repeats a step of about STEP_MILLIS and a sleep of 100 ms.
A proxy delays the worker's traffic with two nodes by DELAY_MILLIS, as between zones. CONTROL=1 delays that of all three.
Exit status: 0 if the promise held, 1 if the bug showed, 2 if undecided.
"""
import asyncio
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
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
  static Object handleRun(WorkflowContext context, int stepMillis) {
    String runId = context.runId();
    while (true) {
      context.step("work", step -> {
        System.out.println("STEP " + runId + " " + System.currentTimeMillis());
        Thread.sleep(ThreadLocalRandom.current().nextInt(stepMillis * 9 / 10, stepMillis * 11 / 10));
      });
      context.sleep(Duration.ofMillis(100));
    }
  }

  public static void main(String[] arguments) throws Exception {
    Worker worker = Worker.builder(ConnectionOptions.of(arguments[0])).maxConcurrentTasks(Integer.parseInt(arguments[1]))
        .register(WorkflowDefinition.of("job", Integer.class, TestWorker::handleRun)).start();
    System.out.println(worker.awaitAttached(Duration.ofSeconds(50)) ? "ATTACHED" : "");
    worker.awaitTermination();
  }
}
"""
TASK_COUNT, RUN_COUNT, STEP_MILLIS, DELAY_MILLIS, OBSERVATION_SECONDS = (int(os.environ.get(name, default)) for name, default in dict(
    TASK_COUNT=1, RUN_COUNT=18, STEP_MILLIS=1000, DELAY_MILLIS=2, OBSERVATION_SECONDS=140).items())


async def forward_bytes(reader, writer, delay_seconds):
    try:
        while data := await reader.read(65536):
            await asyncio.sleep(delay_seconds)
            writer.write(data)
    finally:
        writer.close()


async def run_proxies():
    for index in range(3):
        for port in (BASE_PORT + 1, BASE_PORT + 2):
            async def handle_connection(reader, writer, index=index, port=port):
                delay_seconds = DELAY_MILLIS / 1000 if port == BASE_PORT + 1 and (index > 0 or IS_CONTROL) else 0
                try:
                    node_reader, node_writer = await asyncio.open_connection(f"127.0.0.{index + 1}", port)
                    await asyncio.gather(forward_bytes(reader, node_writer, delay_seconds), forward_bytes(node_reader, writer, delay_seconds))
                except OSError:
                    writer.close()
            await asyncio.start_server(handle_connection, f"127.0.2.{index + 1}", port)
    await asyncio.Event().wait()


def start_proxied_cluster():
    threading.Thread(target=asyncio.run, args=(run_proxies(),), daemon=True).start()
    for index in range(3):
        start_process(f"node{index}", [
            HOME / "bin/mailrun", f"-J-Djava.io.tmpdir={DIRECTORY}", "server", f"--data-dir=data{index}", f"--port={BASE_PORT}",
            f"--listen=127.0.0.{index + 1}", f"--advertise=127.0.2.{index + 1}", "--warm-up=0s",
            "--seeds=" + ",".join(f"127.0.2.{seed + 1}:{BASE_PORT + 2}" for seed in range(3))])
    wait_until(lambda: all("serves HTTP" in read_log(f"node{index}") for index in range(3)), 60, "nodes")
    wait_until(lambda: call_api("POST", "/v1/cluster/init", {"nodeCount": 3})[0] < 300, 60, "cluster")
    wait_until(lambda: call_api("GET", "/v1/runs/probe")[0] == 404, 60, "leader")


def check_promise():
    compile_worker(SOURCE)
    start_proxied_cluster()
    start_worker("worker", str(TASK_COUNT))
    run_ids = [f"job-{index}" for index in range(RUN_COUNT)]
    for run_id in run_ids:
        start_run(run_id, "job", STEP_MILLIS)
    start_time = int(time.time() * 1000)
    time.sleep(OBSERVATION_SECONDS)
    end_time = int(time.time() * 1000)
    step_times = {run_id: [start_time] for run_id in run_ids}
    for fields in map(str.split, read_log("worker").splitlines()):
        if fields[:1] == ["STEP"]:
            step_times[fields[1]].append(int(fields[2]))
    gap = max(second - first for times in step_times.values() for first, second in zip(times, times[1:] + [end_time]))
    round_millis = RUN_COUNT * STEP_MILLIS // TASK_COUNT
    print(f"steps per run: {[len(times) - 1 for times in step_times.values()]}")
    print(f"longest wait for a task: {gap} ms; one step of every run takes {round_millis} ms")
    return all(len(times) > 1 for times in step_times.values())


run_case(check_promise)
