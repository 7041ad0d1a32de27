#!/usr/bin/env python3
"""UPGRADE-1, HANDLER-2, HANDLER-8: a failing run parks, also while some nodes are not yet upgraded.

Two of three nodes are upgraded, and the workers are still those of the earlier release.
CASE=decode (the default) sends malformed events to 12 runs. CASE=crash starts one run that halts its worker.
CONTROL=1 upgrades no node, and CONTROL=all upgrades all three.
MAILRUN_OLD_HOME is a built checkout of ea95f00 or, for CASE=decode, of 7311692.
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
            home / "bin/mailrun", "-J-Xmx1500m", f"-J-Djava.io.tmpdir={WORK_DIRECTORY}", "server", "--name", self.name,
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
  public record Payment(long cents) {}

  static long awaitPayment(WorkflowContext context, String input) {
    var payment = context.waitFor(EventKey.of("payment", Payment.class));
    System.out.println("EXECUTION");
    return payment.payload().cents();
  }

  static String haltWorker(WorkflowContext context, String input) {
    context.step("render", step -> Runtime.getRuntime().halt(1));
    return "done";
  }

  public static void main(String[] arguments) throws Exception {
    Worker.builder(ConnectionOptions.of(arguments[0]))
        .register(WorkflowDefinition.of("order", String.class, OrderWorker::awaitPayment))
        .register(WorkflowDefinition.of("crash", String.class, OrderWorker::haltWorker))
        .start()
        .awaitTermination();
  }
}
"""
OLD_HOME = Path(os.environ["MAILRUN_OLD_HOME"]).resolve()
MALFORMED_COUNT = 12


def start_worker(node):
    return start_process("worker", [JAVA_HOME / "bin/java", "-Xmx512m", "-XX:TieredStopAtLevel=1", "-cp",
                                    f".:{OLD_HOME}/lib/*", "OrderWorker", f"127.0.0.1:{node.port + 1}"])


def get_run_status(node, run_id):
    return node.require_success("GET", f"/v1/runs/{run_id}")["status"]


def send_payment(node, run_id, cents):
    node.require_success("PUT", f"/v1/runs/{run_id}", {"workflow": "order", "input": ""})
    node.require_success("POST", f"/v1/runs/{run_id}/events/payment?referenceId=1", {"cents": cents})


def check_decode_failures(node):
    start_worker(node)
    send_payment(node, "valid-1", 1)
    wait_until(lambda: get_run_status(node, "valid-1") == "completed")
    run_ids = [f"malformed-{index}" for index in range(MALFORMED_COUNT)]
    for run_id in run_ids:
        send_payment(node, run_id, "many")
    time.sleep(4)
    send_payment(node, "valid-2", 2)
    time.sleep(30)
    parked_count = sum(get_run_status(node, run_id) == "parked" for run_id in run_ids)
    valid_status = get_run_status(node, "valid-2")
    worker_log = (WORK_DIRECTORY / "worker.log").read_text()
    summary = (f"after 34 s, {parked_count} of {MALFORMED_COUNT} runs are parked, a valid run is {valid_status}, and "
               f"the worker has logged {worker_log.count('EXECUTION')} executions in {len(worker_log)} bytes")
    log_message(summary)
    return [] if parked_count == MALFORMED_COUNT and valid_status == "completed" else [summary]


def compute_slot(run_id):
    checksum = 0xFFFFFFFF
    for byte in run_id.encode():
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ 0x82F63B78 * (checksum & 1)
    return (checksum ^ 0xFFFFFFFF) * 0x9E3779B97F4A7C15 % 2**64 >> 50


def find_run_id_led_by(node):
    status = node.get_cluster_status()
    node_id = next(member["id"] for member in status["nodes"] if member["name"] == node.name)
    partition = next(partition for partition in status["partitions"] if partition["leaderNodeId"] == node_id)
    return next(f"crash-{index}" for index in range(1000)
                if partition["firstSlot"] <= compute_slot(f"crash-{index}") < partition["endSlot"])


def check_worker_crashes(node):
    run_id = find_run_id_led_by(node)
    workers = [start_worker(node)]

    def restart_worker_and_check_parking():
        if workers[-1].poll() is not None:
            workers.append(start_worker(node))
        return get_run_status(node, run_id) == "parked"

    node.require_success("PUT", f"/v1/runs/{run_id}", {"workflow": "crash", "input": ""})
    is_parked = poll_until(restart_worker_and_check_parking, 120)
    summary = f"the run is {get_run_status(node, run_id)} after {len(workers) - 1} worker crashes"
    log_message(summary)
    return [] if is_parked else [summary]


def find_violations():
    (WORK_DIRECTORY / "OrderWorker.java").write_text(WORKER_SOURCE)
    run_command(JAVA_HOME / "bin/javac", "-proc:none", "-cp", f"{OLD_HOME}/lib/*", "OrderWorker.java")
    nodes = [Node(f"node{index}", index, range(3)) for index in range(3)]
    form_cluster(nodes, OLD_HOME, partition_count=3)
    for node in nodes[:{"1": 0, "all": 3}.get(os.environ.get("CONTROL"), 2)]:
        stop_process(node.process)
        node.options = ["--warm-up", "0s"]
        node.start()
        wait_until(lambda: node.send_request("GET", "/health/ready")[0] == 200)
        run_command(MAILRUN_HOME / "bin/mailrun", "cluster", "status", "--wait", "90s", "--url", node.url)
    log_message(f"state machine version {nodes[0].get_cluster_status()['stateMachineVersion']}")
    return (check_worker_crashes if os.environ.get("CASE") == "crash" else check_decode_failures)(nodes[0])


run_case(find_violations)
