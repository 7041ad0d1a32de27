#!/usr/bin/env python3
"""CHILD-1, FORK-1: a fork must not store a delivery between runs twice.

Four nodes are stopped, copied and restarted one at a time. Before the last copy, 40 orders start and
each sends one entry to a ledger run. The copies are forked, and the client repeats its requests, as
docs/operations.md advises. CONTROL=1 completes the orders before the first copy, so the fork must serve.
Exit status: 0 if each entry is stored once or the ledger's partition gives the documented refusal,
1 if the bug showed, 2 if undecided.
"""

import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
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


def form_cluster(nodes, home=MAILRUN_HOME, partition_count=4):
    for node in nodes:
        node.start(home)
    for node in nodes:
        wait_until(lambda: node.send_request("GET", "/health/live")[0] == 200)
    run_command(home / "bin/mailrun", "cluster", "init", "--url", nodes[0].url, "--nodes", len(nodes),
                "--partition-count", partition_count, "--wait", "90s")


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
ORDER_IDS = [f"order-{index}" for index in range(40)]
NODE_OPTIONS = ("--warm-up", "0s")


def compute_slot(run_id):
    checksum = 0xFFFFFFFF
    for byte in run_id.encode():
        checksum ^= byte
        for _ in range(8):
            checksum = (checksum >> 1) ^ (0x82F63B78 if checksum & 1 else 0)
    return ((checksum ^ 0xFFFFFFFF) * 0x9E3779B97F4A7C15 % 2**64) >> 50


def start_worker(nodes):
    (WORK_DIRECTORY / "OrderWorker.java").write_text(WORKER_SOURCE)
    run_command(JAVA_HOME / "bin/javac", "-proc:none", "-cp", f"{MAILRUN_HOME}/lib/*", "OrderWorker.java")
    return start_process("worker", [JAVA_HOME / "bin/java", "-Xmx256m", "-cp", f".:{MAILRUN_HOME}/lib/*",
                                    "OrderWorker", *[f"127.0.0.1:{node.port + 1}" for node in nodes]])


def wait_until_settled(node):
    wait_until(lambda: node.send_request("GET", "/health/ready")[0] == 200)
    run_command(MAILRUN_HOME / "bin/mailrun", "cluster", "status", "--wait", "120s", "--url", node.url)


def stop_and_copy(node):
    stop_process(node.process)
    shutil.copytree(node.data_directory, WORK_DIRECTORY / f"copy-{node.name}")


def start_orders(node):
    for run_id in ORDER_IDS:
        node.require_success("PUT", f"/v1/runs/{run_id}", {"workflow": "order", "input": ""})


def complete_orders(node):
    start_orders(node)
    for run_id in ORDER_IDS:
        node.require_success("POST", f"/v1/runs/{run_id}/events/payment?referenceId=payment-1", "paid")
        wait_until(lambda: node.require_success("GET", f"/v1/runs/{run_id}?waitMs=5000")["status"] == "completed")
    return node.require_success("GET", "/v1/runs/ledger/events?pageSize=1000")["events"]


def find_ledger_partition(status):
    return next(partition for partition in status["partitions"]
                if partition["firstSlot"] <= compute_slot("ledger") < partition["endSlot"])


def get_ledger_state(copies):
    """Returns "served", "refused" or None. The 503 also precedes a verification, so a refusal needs the log line."""
    status, document = copies[0].send_request("GET", "/v1/runs/ledger")
    if status == 200:
        return "served"
    partition_id = find_ledger_partition(copies[0].get_cluster_status())["id"]
    refusal = re.search(rf"Partition {partition_id} stays unavailable, because the copy of slot \d+ is older than a delivery "
                        "between the two", "".join(node.read_log() for node in copies))
    if refusal and status == 503 and "may have lost deliveries between runs" in json.dumps(document):
        log_message(f"fork: {refusal.group()}")
        return "refused"
    return None


def find_violations():
    nodes = [Node(f"node{index}", index, [0, 1, 2], options=NODE_OPTIONS) for index in range(4)]
    form_cluster(nodes, partition_count=8)
    worker = start_worker(nodes)
    nodes[0].require_success("PUT", "/v1/runs/ledger", {"workflow": "ledger", "input": ""})
    status = nodes[0].get_cluster_status()
    replica_ids = find_ledger_partition(status)["replicaNodeIds"]
    last_name = next(node["name"] for node in status["nodes"] if node["id"] in replica_ids)
    last_node = next(node for node in nodes if node.name == last_name)
    if IS_CONTROL:
        complete_orders(last_node)
    for node in nodes:
        if node is not last_node:
            stop_and_copy(node)
            node.start()
            wait_until_settled(node)
    log_message(f"original: the ledger has {len(complete_orders(last_node))} entries")
    stop_and_copy(last_node)
    for process in [worker] + [node.process for node in nodes]:
        stop_process(process, signal.SIGKILL)

    copies = [Node(f"node{index}", 4 + index, [4, 5, 6], f"copy-node{index}", NODE_OPTIONS) for index in range(4)]
    addresses = ",".join(f"{node.name}=127.0.0.1:{node.port}" for node in copies)
    for node in copies:
        run_command(MAILRUN_HOME / "bin/mailrun", "fork", "drill", "--data-dir", node.data_directory, "--nodes", addresses)
        node.start()
    wait_until_settled(copies[0])
    if wait_until(lambda: get_ledger_state(copies)) == "refused":
        return ["the fork refuses consistent copies"] if IS_CONTROL else []
    start_worker(copies)
    entries = [copies[0].require_success("GET", f"/v1/runs/ledger/events/{event['sequence']}/payload")
               for event in complete_orders(copies[0])]
    log_message(f"fork: the ledger has {len(entries)} entries")
    return [f"the ledger has {entries.count(run_id)} entries of {run_id}"
            for run_id in ORDER_IDS if entries.count(run_id) != 1]


run_case(find_violations)
