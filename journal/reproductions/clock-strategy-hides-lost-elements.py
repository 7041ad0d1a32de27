#!/usr/bin/env python3
"""An event silently loses the elements of a store whose method reads a clock or calls a Supplier.

With CONTROL=1 the stores make neither call.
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
import java.util.function.Supplier;

public class TestWorker {
  interface ParcelStore {
    List<String> listParcels();
  }

  static final class ExpiringStore implements ParcelStore {
    final Map<String, Instant> expiriesByParcel = new LinkedHashMap<>();

    public List<String> listParcels() {
      Instant cutoff = Instant.now();
      return expiriesByParcel.keySet().stream()
          .filter(parcel -> expiriesByParcel.get(parcel).isAfter(cutoff))
          .toList();
    }
  }

  static final class CopyingStore implements ParcelStore {
    final List<String> parcels = new ArrayList<>();
    final Supplier<List<String>> listFactory = ArrayList::new;

    public List<String> listParcels() {
      List<String> copy = listFactory.get();
      copy.addAll(parcels);
      return copy;
    }
  }

  static final class Shipment {
    public final String id;
    private final ParcelStore store;

    @JsonCreator
    Shipment(@JsonProperty("id") String id) {
      this.id = id;
      store = id.equals("expiring") ? new ExpiringStore() : new CopyingStore();
    }

    public List<String> getParcels() {
      return store.listParcels();
    }
  }

  public static void main(String[] arguments) throws Exception {
    Worker worker = Worker.builder(ConnectionOptions.of(arguments[0]))
        .register(WorkflowDefinition.of("ship", Void.class, (context, input) -> {
          try {
            return context.waitFor(EventKey.of("shipment", Shipment.class)).payload().getParcels().toString();
          } catch (PayloadDecodeException e) {
            return e.getMessage();
          }
        }))
        .start();
    System.out.println(worker.awaitAttached(Duration.ofSeconds(50)) ? "ATTACHED" : "");
    worker.awaitTermination();
  }
}
"""


def check_promise():
    control_source = SOURCE.replace("Instant.now()", "Instant.EPOCH").replace("listFactory.get()", "new ArrayList<>()")
    compile_worker(control_source if IS_CONTROL else SOURCE)
    start_cluster(1)
    start_worker("worker")
    has_held = True
    for run_id in ("expiring", "copying"):
        start_run(run_id, "ship")
        call_api("POST", f"/v1/runs/{run_id}/events/shipment", {"id": run_id, "parcels": ["a", "b"]})
        run = describe_run(run_id, 30_000)
        if run["status"] != "completed":
            raise RuntimeError(f"run {run_id} is {run['status']}")
        print(f"{run_id}: {run['result']}")
        has_held &= run["result"] == "[a, b]" or "/parcels" in run["result"]
    return has_held


run_case(check_promise)
