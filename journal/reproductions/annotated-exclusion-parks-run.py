#!/usr/bin/env python3
"""A value parks its run, and a client refuses it, if one of four Jackson annotations omits a field.

With CONTROL=1 those fields also have @JsonIgnore.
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

HOME = Path(os.environ.pop("MAILRUN_HOME")).resolve()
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
import com.fasterxml.jackson.annotation.*;
import dev.mailrun.sdk.*;
import dev.mailrun.sdk.worker.Worker;
import dev.mailrun.sdk.workflow.*;
import java.time.*;
import java.util.*;
import org.jspecify.annotations.Nullable;

public class TestWorker {
  record Customer(String id, /*CONTROL*/ @Nullable String cardNumber) {}

  record Order(String id, @JsonIgnoreProperties("cardNumber") Customer customer) {}

  @JsonIncludeProperties("id")
  static class Account {
    public String id = "a";
    /*CONTROL*/ public @Nullable String password;
  }

  @JsonIgnoreType
  static class Session {}

  static class Request {
    public String id = "r";
    /*CONTROL*/ public @Nullable Session session;
  }

  static class Shipment {
    @JsonManagedReference public List<Parcel> parcels = new ArrayList<>();
  }

  static class Parcel {
    public String id = "p";
    /*CONTROL*/ @JsonBackReference public @Nullable Shipment shipment;
  }

  public static void main(String[] arguments) throws Exception {
    var account = new Account();
    account.password = "secret";
    var request = new Request();
    request.session = new Session();
    var parcel = new Parcel();
    parcel.shipment = new Shipment();
    parcel.shipment.parcels.add(parcel);
    var builder = Worker.builder(ConnectionOptions.of(arguments[0]));
    try (var client = MailrunClient.builder(ConnectionOptions.of(arguments[0])).build()) {
      for (Object value : List.of(new Order("o", new Customer("c", "4111")), account, request, parcel)) {
        String name = value.getClass().getSimpleName();
        builder.register(WorkflowDefinition.of(name, Void.class, (context, input) -> value));
        try {
          client.start("client-" + name, "absent", value);
        } catch (IllegalArgumentException e) {
          System.out.println("REFUSED " + name);
        }
      }
    }
    Worker worker = builder.start();
    System.out.println(worker.awaitAttached(Duration.ofSeconds(50)) ? "ATTACHED" : "");
    worker.awaitTermination();
  }
}
"""


def await_outcome(run_id):
    wait_until(lambda: describe_run(run_id)["status"] in ("completed", "parked"), 40, f"outcome of {run_id}")
    run = describe_run(run_id)
    print(run_id, run["status"], run["result"] if run["status"] == "completed" else run["failure"]["message"])
    return run


def check_promise():
    compile_worker(SOURCE.replace("/*CONTROL*/", "@JsonIgnore" if IS_CONTROL else ""))
    start_cluster(1)
    start_worker("worker")
    refusals = [line for line in read_log("worker").splitlines() if line.startswith("REFUSED")]
    print("client", refusals or "started its runs")
    names = ["Order", "Account", "Request", "Parcel"]
    for name in names:
        start_run(name, name)
    return [await_outcome(name)["status"] for name in names] == ["completed"] * 4 and not refusals


run_case(check_promise)
