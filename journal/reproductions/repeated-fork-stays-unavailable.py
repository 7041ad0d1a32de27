#!/usr/bin/env python3
"""FORK-1 and FORK-2: forking the directories of a stopped cluster moves it.

The operator mistypes an address, and notices that after the first of three directories. The corrected
command says to choose another name, so all three directories are forked under another name.
CONTROL=1 runs the mistyped command on all three directories.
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
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

MAILRUN_HOME = Path(os.environ["MAILRUN_HOME"]).resolve()
BASE_PORT = int(os.environ.get("BASE_PORT", "21000"))
IS_CONTROL = os.environ.get("CONTROL") == "1"
JAVA_HOME = Path(subprocess.check_output([MAILRUN_HOME / "lib" / "find-jdk"], text=True).strip())
WORK_DIRECTORY = Path(tempfile.mkdtemp(prefix="mailrun-reproduction-"))
# A node rejects unknown MAILRUN_ variables.
CHILD_ENVIRONMENT = {key: value for key, value in os.environ.items() if not key.startswith("MAILRUN_")}
START_TIME = time.monotonic()
processes = []


def log_message(message):
    print(f"[{time.monotonic() - START_TIME:5.1f}] {message}", flush=True)


def poll_until(predicate, timeout_seconds):
    """Returns the first true value of predicate(), or its last value after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return result


def wait_until(predicate, timeout_seconds=90):
    if not (result := poll_until(predicate, timeout_seconds)):
        raise TimeoutError(f"predicate is false after timeout_seconds={timeout_seconds}")
    return result


def start_process(log_name, command):
    with open(WORK_DIRECTORY / f"{log_name}.log", "ab") as log_file:
        process = subprocess.Popen([str(part) for part in command], cwd=WORK_DIRECTORY, stdout=log_file,
                                   stderr=subprocess.STDOUT, env=CHILD_ENVIRONMENT)
    processes.append(process)
    return process


def stop_process(process, signal_number=signal.SIGTERM):
    process.send_signal(signal_number)
    process.wait(60)


def run_command(*command, check=True):
    result = subprocess.run([str(part) for part in command], cwd=WORK_DIRECTORY, env=CHILD_ENVIRONMENT, text=True,
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=180)
    if check and result.returncode != 0:
        raise RuntimeError(f"{command} exited with status {result.returncode}: {result.stdout}")
    return result


class Node:
    """A server process. port_index and seed_indexes select ports, in steps of 10 from BASE_PORT."""

    def __init__(self, name, port_index, seed_indexes, directory_name=None, options=()):
        self.name = name
        self.port = BASE_PORT + 10 * port_index
        self.url = f"http://127.0.0.1:{self.port}"
        self.seeds = ",".join(f"127.0.0.1:{BASE_PORT + 10 * index + 2}" for index in seed_indexes)
        self.data_directory = WORK_DIRECTORY / (directory_name or name)
        self.options = options
        self.process = None

    def start(self, home=MAILRUN_HOME):
        self.process = start_process(self.data_directory.name, [
            home / "bin/mailrun", "-J-Xmx384m", f"-J-Djava.io.tmpdir={WORK_DIRECTORY}", "server", "--name", self.name,
            "--port", self.port, "--data-dir", self.data_directory, "--seeds", self.seeds, *self.options])

    def read_log(self):
        return (WORK_DIRECTORY / f"{self.data_directory.name}.log").read_text(errors="replace")

    def send_request(self, method, path, body=None):
        """Returns the HTTP status and the decoded body. The status is 0 after a connection error."""
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=15)
        try:
            connection.request(method, path, None if body is None else json.dumps(body).encode(),
                               {} if body is None else {"Content-Type": "application/json"})
            response = connection.getresponse()
            return response.status, json.loads(response.read())
        except (OSError, http.client.HTTPException) as error:
            return 0, {"error": str(error)}
        finally:
            connection.close()

    def require_success(self, method, path, body=None):
        def try_request():
            response = self.send_request(method, path, body)
            return None if response[0] in (0, 429, 503) else response
        status, document = wait_until(try_request)
        if not 200 <= status < 300:
            raise RuntimeError(f"{method} {path} answered {status}: {document}")
        return document

    def get_cluster_status(self):
        return self.require_success("GET", "/v1/cluster")


def form_cluster(nodes, home=MAILRUN_HOME, partition_count=4, init_options=()):
    for node in nodes:
        node.start(home)
    for node in nodes:
        wait_until(lambda: node.send_request("GET", "/health/live")[0] == 200)
    run_command(home / "bin/mailrun", "cluster", "init", "--url", nodes[0].url, "--nodes", len(nodes),
                "--partition-count", partition_count, "--wait", "90s", *init_options)


def run_case(find_violations):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    exit_status = 2
    try:
        violations = find_violations()
        for violation in violations:
            log_message(f"VIOLATION: {violation}")
        exit_status = 1 if violations else 0
    except Exception:
        traceback.print_exc()
    finally:
        for process in processes:
            process.kill()
            process.wait()
        if os.environ.get("KEEP_FILES") == "1":
            log_message(f"files are in {WORK_DIRECTORY}")
        else:
            shutil.rmtree(WORK_DIRECTORY, ignore_errors=True)
    log_message(["PASS: the promise held", "FAIL: the bug showed", "UNDECIDED"][exit_status])
    sys.exit(exit_status)


WORKER_SOURCE = """
import dev.mailrun.sdk.*;
import dev.mailrun.sdk.worker.*;
import dev.mailrun.sdk.workflow.*;

public class OrderWorker {
  static String bookPayment(WorkflowContext context, String input) {
    context.waitFor(EventKey.of("payment", String.class));
    context.send("ledger", EventKey.of("entry", String.class), context.runId());
    return "booked";
  }

  static String waitForClose(WorkflowContext context, String input) {
    return context.waitFor(EventKey.of("close", String.class)).payload();
  }

  public static void main(String[] arguments) throws Exception {
    Worker.builder(ConnectionOptions.of(arguments))
        .register(WorkflowDefinition.of("order", String.class, OrderWorker::bookPayment))
        .register(WorkflowDefinition.of("ledger", String.class, OrderWorker::waitForClose))
        .start()
        .awaitTermination();
  }
}
"""
ORDER_COUNT = 60


def start_worker(nodes):
    (WORK_DIRECTORY / "OrderWorker.java").write_text(WORKER_SOURCE)
    run_command(JAVA_HOME / "bin/javac", "-proc:none", "-cp", f"{MAILRUN_HOME}/lib/*", "OrderWorker.java")
    return start_process("worker", [JAVA_HOME / "bin/java", "-Xmx256m", "-cp", f".:{MAILRUN_HOME}/lib/*",
                                    "OrderWorker", *[f"127.0.0.1:{node.port + 1}" for node in nodes]])


def fork_directory(name, node, ports, check=True):
    addresses = ",".join(f"node{index}=127.0.0.1:{port}" for index, port in enumerate(ports))
    return run_command(MAILRUN_HOME / "bin/mailrun", "fork", name, "--data-dir", node.data_directory,
                       "--nodes", addresses, check=check)


def submit_order(node, path):
    node.require_success("PUT", path, {"workflow": "order", "input": ""})
    node.require_success("POST", f"{path}/events/payment?referenceId=1", "paid")


def find_violations():
    nodes = [Node(f"node{index}", index, range(3)) for index in range(3)]
    form_cluster(nodes, partition_count=12)
    worker = start_worker(nodes)
    nodes[0].require_success("PUT", "/v1/runs/ledger", {"workflow": "ledger", "input": ""})
    paths = [f"/v1/runs/order-{index}" for index in range(ORDER_COUNT)]
    for path in paths:
        submit_order(nodes[0], path)
    for path in paths:
        wait_until(lambda: nodes[0].require_success("GET", path)["status"] == "completed")
    stop_process(worker)
    for node in nodes:
        node.process.terminate()
    for node in nodes:
        node.process.wait(60)

    nodes = [Node(f"node{index}", 3 + index, range(3, 6)) for index in range(3)]
    ports = [node.port for node in nodes]
    first_node = nodes[int(os.environ.get("FIRST_NODE", "2"))]
    for node in nodes if IS_CONTROL else [first_node]:
        fork_directory("move-1", node, [*ports[:2], ports[2] + 10])
    log_message(fork_directory("move-1", first_node, ports, check=False).stdout.strip())
    for node in nodes:
        fork_directory("move-2", node, ports)
    start_worker(nodes)
    for node in nodes:
        node.start()

    def submit_orders(sender_index):
        for index in range(40):
            submit_order(nodes[0], f"/v1/runs/later-{sender_index}-{index}")
            time.sleep(0.3)

    for sender_index in range(8):
        threading.Thread(target=submit_orders, args=[sender_index], daemon=True).start()
    time.sleep(45)

    with ThreadPoolExecutor(ORDER_COUNT) as executor:
        answers = list(executor.map(lambda path: nodes[0].send_request("GET", path), paths))
    failures = [answer for answer in answers if answer[0] != 200]
    status = nodes[0].get_cluster_status()
    log_message(f"settled={status['settled']}, health={ {partition['health'] for partition in status['partitions']} }")
    for node in nodes:
        for line in node.read_log().splitlines():
            if " ERROR " in line:
                log_message(line[:170])
    return [f"{len(failures)} of {ORDER_COUNT} runs cannot be read: {failures[0]}"] if failures else []


run_case(find_violations)
