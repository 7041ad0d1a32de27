#!/usr/bin/env python3
"""LIMIT-8, LIMIT-9: connections that their clients have closed must not shut other clients out.

The node has credentials. For 15 s, clients connect and close before the TLS handshake, as a TCP health
check or a sender with a connect timeout does. At most one of them is open at a time. OPEN_FILE_LIMIT
(16384) is the node's `ulimit -n`, and the rate per second is a twentieth of it.
CONTROL=1 closes those connections with a reset instead of a FIN.
Exit status: 0 if the promise held, 1 if the bug showed, 2 if undecided.
"""

import collections
import http.client
import json
import os
import resource
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

MAILRUN_HOME = Path(os.environ["MAILRUN_HOME"]).resolve()
BASE_PORT = int(os.environ.get("BASE_PORT", "21000"))
IS_CONTROL = os.environ.get("CONTROL") == "1"
LAUNCHER = MAILRUN_HOME / "bin" / "mailrun"
HOST = "127.0.0.1"
# A node rejects unknown MAILRUN_ variables.
ENVIRONMENT = {key: value for key, value in os.environ.items() if not key.startswith("MAILRUN_")}


def wait_until(predicate, timeout_seconds=60):
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"predicate is false after timeout_seconds={timeout_seconds}")
        time.sleep(0.1)


class Cluster:
    """Owns a temporary directory and the child processes."""

    def __init__(self):
        self.directory = Path(tempfile.mkdtemp(prefix="mailrun-reproduction-"))
        self.processes = []
        self.tls_context = None
        self.headers = {}

    def create_credentials(self):
        subprocess.run([LAUNCHER, "credentials", "create", "secrets", "--hosts", HOST], cwd=self.directory,
                       env=ENVIRONMENT, check=True, capture_output=True)
        self.tls_context = ssl.create_default_context(cafile=self.directory / "secrets/ca.crt")
        token = (self.directory / "secrets/tokens/admin.token").read_text().strip()
        self.headers = {"Authorization": f"Bearer {token}"}

    def start_node(self, *options, host=HOST):
        credentials = ["--credentials", "secrets/node"] if self.tls_context else []
        with open(self.directory / f"{host}.log", "ab") as log_file:
            self.processes.append(subprocess.Popen(
                [LAUNCHER, "server", "--data-dir", host, "--listen", host, "--port", str(BASE_PORT),
                 "--warm-up", "0s", *credentials, *options],
                cwd=self.directory, env=ENVIRONMENT, stdout=log_file, stderr=subprocess.STDOUT))
        wait_until(lambda: self.send_request("GET", "/health/live", host=host)[0] == 200)

    def initialize_cluster(self, node_count=1, host=HOST):
        """Forms the cluster, and starts the run `order`."""
        url = f"{'https' if self.tls_context else 'http'}://{host}:{BASE_PORT}"
        access = ["--ca-file", "secrets/ca.crt", "--token-file", "secrets/tokens/admin.token"]
        subprocess.run([LAUNCHER, "cluster", "init", "--nodes", str(node_count), "--wait", "60s", "--url", url,
                        *(access if self.tls_context else [])],
                       cwd=self.directory, env=ENVIRONMENT, check=True, stdout=subprocess.DEVNULL)
        wait_until(lambda: self.send_request("PUT", "/v1/runs/order", {"workflow": "unhandled"}, host)[0] in (200, 201))

    def send_request(self, method, path, document=None, host=HOST):
        """Returns the status and the body. The status is 0 if the new connection failed."""
        connection = (http.client.HTTPSConnection(host, BASE_PORT, timeout=10, context=self.tls_context)
                      if self.tls_context else http.client.HTTPConnection(host, BASE_PORT, timeout=10))
        try:
            connection.request(method, path, None if document is None else json.dumps(document), self.headers)
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error).encode()
        finally:
            connection.close()

    def count_events(self):
        return len(json.loads(self.send_request("GET", "/v1/runs/order/events")[1])["events"])

    def close(self):
        for process in self.processes:
            process.kill()
            process.wait()
        shutil.rmtree(self.directory, ignore_errors=True)


OPEN_FILE_LIMIT = int(os.environ.get("OPEN_FILE_LIMIT", "16384"))


def open_and_close_connections(rate, duration_seconds):
    start_time = time.monotonic()
    for index in range(rate * duration_seconds):
        time.sleep(max(0, start_time + index / rate - time.monotonic()))
        with socket.socket() as connection:
            if IS_CONTROL:
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            connection.connect_ex((HOST, BASE_PORT))


def check_promise(cluster):
    resource.setrlimit(resource.RLIMIT_NOFILE, (OPEN_FILE_LIMIT, OPEN_FILE_LIMIT))
    cluster.create_credentials()
    cluster.start_node()
    cluster.initialize_cluster()
    rate = OPEN_FILE_LIMIT // 20
    thread = threading.Thread(target=open_and_close_connections, args=(rate, 15), daemon=True)
    thread.start()
    send_statuses, health_statuses, max_file_count = collections.Counter(), collections.Counter(), 0
    while thread.is_alive():
        send_statuses[cluster.send_request("POST", "/v1/runs/order/events/payment", {})[0]] += 1
        health_statuses[cluster.send_request("GET", "/health/live")[0]] += 1
        max_file_count = max(max_file_count, len(os.listdir(f"/proc/{cluster.processes[0].pid}/fd")))
        time.sleep(0.1)
    print(f"{rate} closed connections a second; the node had up to {max_file_count} open files")
    print(f"statuses (0 is a closed connection): sends {dict(send_statuses)}, health checks {dict(health_statuses)}")
    return send_statuses[0] + health_statuses[0] == 0


def main():
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    cluster = Cluster()
    exit_status = 2
    try:
        exit_status = 0 if check_promise(cluster) else 1
    except Exception:
        traceback.print_exc()
    finally:
        cluster.close()
    print(("PROMISE HELD", "BUG SHOWN", "UNDECIDED")[exit_status])
    sys.exit(exit_status)


main()
