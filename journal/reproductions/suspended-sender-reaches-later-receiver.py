#!/usr/bin/env python3
"""CHILD-2: a run-to-run send must not find a receiver that started after its commit.

Two of five nodes commit sends while the others are down, and are then suspended with stopped monotonic clocks.
The others start with wall clocks that were set back by 45 s, the receivers start, and the two resume.
CONTROL=1 keeps the monotonic clocks running.
A preloaded library shifts the clocks of the node processes. It needs cc and glibc 2.34.
Exit status: 0 if the promise held, 1 if the bug showed, 2 if undecided.
"""

import http.client
import json
import os
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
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


def wait_until(predicate, timeout_seconds=120):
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
        CHILD_ENVIRONMENT.update(CLOCK_OFFSET_FILE=str(WORK_DIRECTORY / f"{self.name}.offsets"))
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


CLOCK_LIBRARY_SOURCE = r"""
/* LD_PRELOAD library that adds offsets to the clocks of one process.
 * CLOCK_OFFSET_FILE holds two int64 values in nanoseconds: the wall and the monotonic offset.
 * The server resolves clock_gettime with dlsym on a library handle, so dlsym is interposed too. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

#define NANOS_PER_SECOND 1000000000LL
/* An absolute timeout above this many seconds refers to the wall clock. */
#define MIN_WALL_SECONDS 1500000000LL
#define MAX_SHIFTED_SECONDS 8000000000LL

enum { WALL, MONOTONIC };

static volatile int64_t *offsets;
static void *(*real_dlsym)(void *, const char *);
static int (*real_clock_gettime)(clockid_t, struct timespec *);
static int (*real_timedwait)(pthread_cond_t *, pthread_mutex_t *, const struct timespec *);

__attribute__((constructor)) static void initialize_library(void) {
  if (offsets) return;
  real_dlsym = dlvsym(RTLD_NEXT, "dlsym", "GLIBC_2.34");
  real_clock_gettime = real_dlsym(RTLD_NEXT, "clock_gettime");
  real_timedwait = real_dlsym(RTLD_NEXT, "pthread_cond_timedwait");
  int descriptor = open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY);
  offsets = mmap(NULL, 2 * sizeof(int64_t), PROT_READ, MAP_SHARED, descriptor, 0);
  if (offsets == MAP_FAILED) abort();
  close(descriptor);
}

static void add_nanos(struct timespec *time, int64_t nanos) {
  if (time->tv_sec > MAX_SHIFTED_SECONDS) return;
  int64_t total = time->tv_sec * NANOS_PER_SECOND + time->tv_nsec + nanos;
  time->tv_sec = total / NANOS_PER_SECOND;
  time->tv_nsec = total % NANOS_PER_SECOND;
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  initialize_library();
  int status = real_clock_gettime(clock, time);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) {
    add_nanos(time, offsets[WALL]);
  } else if (clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_RAW ||
             clock == CLOCK_MONOTONIC_COARSE || clock == CLOCK_BOOTTIME) {
    add_nanos(time, offsets[MONOTONIC]);
  }
  return status;
}

int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex,
                           const struct timespec *deadline) {
  initialize_library();
  struct timespec real_deadline = *deadline;
  add_nanos(&real_deadline, -offsets[deadline->tv_sec > MIN_WALL_SECONDS ? WALL : MONOTONIC]);
  return real_timedwait(condition, mutex, &real_deadline);
}

void *dlsym(void *handle, const char *name) {
  initialize_library();
  return strcmp(name, "clock_gettime") == 0 ? (void *)clock_gettime : real_dlsym(handle, name);
}
"""
WORKER_SOURCE = """
import dev.mailrun.sdk.*;
import dev.mailrun.sdk.worker.*;
import dev.mailrun.sdk.workflow.*;

public class SendWorker {
  static String sendPayment(WorkflowContext context, Void input) {
    context.waitFor(EventKey.of("target", String[].class));
    String receiverId = context.runId() + "-receiver";
    try {
      context.send(receiverId, EventKey.of("payment", String.class), "paid");
      return "accepted";
    } catch (SendRefusedException e) {
      return e.code();
    }
  }

  public static void main(String[] arguments) throws Exception {
    Worker.builder(ConnectionOptions.of(arguments))
        .register(WorkflowDefinition.of("sender", Void.class, SendWorker::sendPayment))
        .start()
        .awaitTermination();
  }
}
"""


def set_clock_offsets(nodes, wall_seconds, monotonic_seconds):
    for node in nodes:
        offset_path = WORK_DIRECTORY / f"{node.name}.offsets"
        offset_path.touch()
        with open(offset_path, "r+b") as offset_file:
            offset_file.write(struct.pack("qq", int(wall_seconds * 1e9), int(monotonic_seconds * 1e9)))


def signal_nodes(nodes, signal_number):
    for node in nodes:
        node.process.send_signal(signal_number)


def list_acknowledged_runs(node, method, run_ids, path_suffix, body):
    with ThreadPoolExecutor(len(run_ids)) as executor:
        statuses = executor.map(lambda run_id: node.send_request(method, f"/v1/runs/{run_id}{path_suffix}", body)[0], run_ids)
        return [run_id for run_id, status in zip(run_ids, statuses) if 200 <= status < 300]


def find_violations():
    (WORK_DIRECTORY / "clocks.c").write_text(CLOCK_LIBRARY_SOURCE)
    (WORK_DIRECTORY / "SendWorker.java").write_text(WORKER_SOURCE)
    run_command("cc", "-shared", "-fPIC", "-O2", "-o", "clocks.so", "clocks.c", "-ldl")
    run_command(JAVA_HOME / "bin/javac", "-proc:none", "-cp", f"{MAILRUN_HOME}/lib/*", "SendWorker.java")
    CHILD_ENVIRONMENT.update(LD_PRELOAD=str(WORK_DIRECTORY / "clocks.so"))
    nodes = [Node(f"node{index}", index, [0], options=("--warm-up", "0s")) for index in range(5)]
    set_clock_offsets(nodes, 45, 0)
    form_cluster(nodes, partition_count=16)
    library_path = CHILD_ENVIRONMENT.pop("LD_PRELOAD")
    start_process("worker", [JAVA_HOME / "bin/java", "-Xmx256m", "-cp", f".:{MAILRUN_HOME}/lib/*", "SendWorker",
                             *[f"127.0.0.1:{node.port + 1}" for node in nodes]])
    CHILD_ENVIRONMENT.update(LD_PRELOAD=library_path)
    sender_ids = [f"sender-{index}" for index in range(100)]
    for run_id in sender_ids:
        nodes[0].require_success("PUT", f"/v1/runs/{run_id}", {"workflow": "sender"})
    # The new epoch is then higher than the first.
    time.sleep(25)

    minority, majority = nodes[:2], nodes[2:]
    for node in majority:
        stop_process(node.process, signal.SIGKILL)
    time.sleep(4)
    sender_ids = wait_until(lambda: list_acknowledged_runs(minority[0], "POST", sender_ids, "/events/target", []), 10)
    time.sleep(2)
    signal_nodes(minority, signal.SIGSTOP)
    suspension_time = time.monotonic()
    set_clock_offsets(nodes, 0, 0)
    for node in majority:
        node.start()
    for node in majority:
        wait_until(lambda: node.send_request("GET", "/health/live")[0] == 200)
    time.sleep(3)
    receiver_ids = [f"{run_id}-receiver" for run_id in sender_ids]
    receiver_ids = wait_until(lambda: list_acknowledged_runs(majority[0], "PUT", receiver_ids, "", {"workflow": "idle"}))
    if not IS_CONTROL:
        set_clock_offsets(minority, 0, suspension_time - time.monotonic() + 0.05)
    signal_nodes(minority, signal.SIGCONT)
    sender_ids = [run_id.removesuffix("-receiver") for run_id in receiver_ids]
    answers = [wait_until(lambda: nodes[0].require_success("GET", f"/v1/runs/{run_id}").get("result")) for run_id in sender_ids]
    answer_counts = {answer: answers.count(answer) for answer in answers}
    message = f"the answers are {answer_counts}"
    log_message(message)
    return [] if set(answers) == {"run_not_found"} else [message]


run_case(find_violations)
