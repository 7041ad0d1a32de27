#!/usr/bin/env python3
"""STEP-3: restarts all nodes while RUN_COUNT long steps run on WORKER_COUNT workers with TLS, of which most have never had a task.

Exits with 1 if a step repeats. Run it on about six cores. CONTROL=1 first gives most workers a short task.
"""

import collections
import http.client
import json
import os
import shutil
import ssl
import subprocess
import sys
import tempfile
import time
from pathlib import Path

MAILRUN_HOME = Path(os.environ["MAILRUN_HOME"]).resolve()
BASE_PORT = int(os.environ.get("BASE_PORT", "21000"))
NODE_COUNT = int(os.environ.get("NODE_COUNT", "7"))
WORKER_COUNT = int(os.environ.get("WORKER_COUNT", "300"))
RUN_COUNT = int(os.environ.get("RUN_COUNT", "6"))
LAUNCHER = MAILRUN_HOME / "bin" / "mailrun"
JAVA_HOME = Path(subprocess.check_output([MAILRUN_HOME / "lib" / "find-jdk"], text=True).strip())
HOSTS = [f"127.0.1.{index + 1}" for index in range(NODE_COUNT)]
WORKER_SOURCE = """
import dev.mailrun.sdk.*;
import dev.mailrun.sdk.worker.Worker;
import dev.mailrun.sdk.workflow.*;
import java.nio.file.*;

public class Workers {
  public static void main(String[] arguments) throws Exception {
    var connection = ConnectionOptions.of(arguments[0].split(",")).withCaFile(Path.of("secrets/ca.crt"))
        .withAccessToken(Files.readString(Path.of("secrets/tokens/worker.token")));
    for (int index = 0; index < Integer.parseInt(arguments[1]); index++) {
      int workerIndex = index;
      Worker.builder(connection).workerId("worker-" + index)
          .register(WorkflowDefinition.of("long-step", Integer.class, (context, input) ->
              context.step("step", String.class, step -> {
                if (input < 0) {
                  System.out.println("SHORT " + workerIndex);
                  Thread.sleep(100);
                  return "";
                }
                System.out.println("STEP " + input + " " + System.currentTimeMillis());
                Thread.sleep(600_000);
                return "";
              }))).start();
    }
    System.out.println("STARTED");
    Thread.sleep(600_000);
  }
}
"""
processes = []


def start_process(name, *command):
    environment = {key: value for key, value in os.environ.items() if not key.startswith("MAILRUN_")}
    with open(f"{name}.log", "ab") as log_file:
        processes.append(subprocess.Popen(list(map(str, command)), stdout=log_file, stderr=log_file, env=environment))
    return processes[-1]


def start_nodes():
    return [start_process(f"node{index}", LAUNCHER, "-J-Xmx768m", f"-J-Djava.io.tmpdir={os.getcwd()}", "server", f"--name=node{index}",
                          f"--data-dir=data{index}", f"--listen={host}", f"--port={BASE_PORT}", "--credentials=secrets/node",
                          "--warm-up=0s", "--seeds=" + ",".join(f"{seed}:{BASE_PORT + 2}" for seed in HOSTS))
            for index, host in enumerate(HOSTS)]


def send_request(method, path, body=None):
    connection = http.client.HTTPSConnection(HOSTS[0], BASE_PORT, timeout=8, context=ssl.create_default_context(cafile="secrets/ca.crt"))
    try:
        connection.request(method, path, body and json.dumps(body), {
            "Authorization": "Bearer " + Path("secrets/tokens/admin.token").read_text().strip(), "Content-Type": "application/json"})
        return connection.getresponse().status < 300
    except (OSError, http.client.HTTPException):
        return False
    finally:
        connection.close()


def wait_until(condition):
    deadline = time.monotonic() + 60
    while not condition():
        if time.monotonic() > deadline:
            print(f"The setup timed out after 60 s; the logs are in {os.getcwd()}")
            sys.exit(2)
        time.sleep(0.2)


def count_attempts():
    return collections.Counter(line.split()[1] for line in Path("workers.log").read_text().splitlines() if line.startswith("STEP "))


directory = tempfile.mkdtemp()
os.chdir(directory)
try:
    start_process("cli", LAUNCHER, "credentials", "create", "secrets", "--hosts", ",".join(HOSTS)).wait()
    nodes = start_nodes()
    Path("Workers.java").write_text(WORKER_SOURCE)
    start_process("workers", JAVA_HOME / "bin" / "java", "-Xmx1g", "-XX:MaxDirectMemorySize=4g", "-XX:TieredStopAtLevel=1", "-cp", f"{MAILRUN_HOME}/lib/*", "Workers.java",
                  ",".join(f"{host}:{BASE_PORT + 1}" for host in HOSTS), WORKER_COUNT)
    wait_until(lambda: send_request("POST", "/v1/cluster/init", {"nodeCount": NODE_COUNT, "replicationFactor": min(NODE_COUNT, 3)}))
    wait_until(lambda: "STARTED" in Path("workers.log").read_text())
    for index in range(5 * WORKER_COUNT if os.environ.get("CONTROL") == "1" else 0):
        wait_until(lambda: send_request("PUT", f"/v1/runs/short-{index}", {"workflow": "long-step", "input": -1}))
    time.sleep(5)
    for run in range(RUN_COUNT):
        wait_until(lambda: send_request("PUT", f"/v1/runs/run-{run}", {"workflow": "long-step", "input": run}))
    wait_until(lambda: len(count_attempts()) == RUN_COUNT)
    print(len({line for line in Path("workers.log").read_text().splitlines() if line.startswith("SHORT ")}), "workers have had a short task")
    attempt_count = count_attempts().total()
    for node in nodes:
        node.kill()
    for node in nodes:
        node.wait()
    start_nodes()
    wait_until(lambda: send_request("GET", "/v1/runs/run-0"))
    time.sleep(13)
    repeat_count = count_attempts().total() - attempt_count
    print(f"{repeat_count} of {RUN_COUNT} steps repeated after the restart; the logs are in {directory}")
finally:
    for process in processes:
        process.kill()
        process.wait()
    for index in range(NODE_COUNT):
        shutil.rmtree(f"data{index}", ignore_errors=True)
sys.exit(1 if repeat_count else 0)
