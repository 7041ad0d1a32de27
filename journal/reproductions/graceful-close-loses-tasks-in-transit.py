#!/usr/bin/env python3
"""A graceful deploy under steady sends parks runs whose handlers catch a decoding error.

With CONTROL=1 the sends pause while the first worker closes.
With DELAY_MILLIS the workers connect through a proxy that adds this delay each way.
"""
import http.client
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

HOME = Path(os.environ["MAILRUN_HOME"]).resolve()
BASE_PORT = int(os.environ.get("BASE_PORT", "21000"))
IS_CONTROL = os.environ.get("CONTROL") == "1"
DELAY_MILLIS = float(os.environ.get("DELAY_MILLIS", "0"))
WORKER_PORT = BASE_PORT + (9 if DELAY_MILLIS else 1)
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
                                   f"127.0.0.1:{WORKER_PORT}", *arguments])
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
  record Payment(long cents) {}

  public static void main(String[] arguments) throws Exception {
    Worker worker = Worker.builder(ConnectionOptions.of(arguments[0])).buildId(arguments[1])
        .register(WorkflowDefinition.of("order", Integer.class, (context, stepMillis) -> {
          context.step("invoice", step -> {
            System.out.println("STEP " + stepMillis);
            Thread.sleep(stepMillis);
          });
          try {
            return "paid " + context.waitFor(EventKey.of("payment", Payment.class)).payload().cents();
          } catch (PayloadDecodeException e) {
            return "malformed";
          }
        }))
        .start();
    Runtime.getRuntime().addShutdownHook(new Thread(worker::close));
    System.out.println(worker.awaitAttached(Duration.ofSeconds(50)) ? "ATTACHED" : "");
    worker.awaitTermination();
  }
}
"""
RUN_COUNT = 700
SENDER_COUNT = 8


def start_threads(action, run_ids):
    def apply_action(subset):
        for run_id in subset:
            action(run_id)

    threads = [threading.Thread(target=apply_action, args=(run_ids[index::SENDER_COUNT],))
               for index in range(SENDER_COUNT)]
    for thread in threads:
        thread.start()
    return threads


def forward_bytes(source, target):
    try:
        while data := source.recv(1 << 20):
            time.sleep(DELAY_MILLIS / 1000)
            target.sendall(data)
        target.shutdown(socket.SHUT_WR)
    except OSError:
        target.close()


def run_proxy(listener):
    while True:
        sockets = [listener.accept()[0], socket.create_connection(("127.0.0.1", BASE_PORT + 1))]
        for source, target in (sockets, reversed(sockets)):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=forward_bytes, args=(source, target), daemon=True).start()


def check_promise():
    compile_worker(SOURCE)
    start_cluster(1)
    if DELAY_MILLIS:
        listener = socket.create_server(("127.0.0.1", WORKER_PORT))
        threading.Thread(target=run_proxy, args=(listener,), daemon=True).start()
    worker = start_worker("build-0", "build-0")
    may_send = threading.Event()
    may_send.set()

    def send_payment(run_id):
        may_send.wait()
        call_api("POST", f"/v1/runs/{run_id}/events/payment", {"cents": 1.5})
        time.sleep(0.004)

    parked_count = 0
    for deploy in range(1, 21):
        run_ids = [f"order-{deploy}-{index}" for index in range(RUN_COUNT)]
        for thread in start_threads(lambda run_id: start_run(run_id, "order", 0), run_ids):
            thread.join()
        next_worker = start_worker(f"build-{deploy}", f"build-{deploy}")
        senders = start_threads(send_payment, run_ids)
        time.sleep(0.2)
        if IS_CONTROL:
            may_send.clear()
            time.sleep(0.5)
        worker.terminate()
        worker.wait()
        worker = next_worker
        may_send.set()
        for thread in senders:
            thread.join()
        time.sleep(1)
        runs = [describe_run(run_id) for run_id in run_ids]
        parked = [run for run in runs if run["status"] == "parked"]
        print("deploy", deploy, "completed", sum(run["status"] == "completed" for run in runs),
              "parked", len(parked), parked[0]["failure"]["message"] if parked else "", flush=True)
        parked_count += len(parked)
    return parked_count == 0


run_case(check_promise)
