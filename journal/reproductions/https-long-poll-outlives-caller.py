#!/usr/bin/env python3
"""HTTP-9: a long poll ends with its caller.

200 HTTPS callers receive the node's part of the handshake. The node is then paused for a second, in
which each caller sends a long poll of 5 minutes, gives up and closes its connection.
CONTROL=1 closes the connections a second after the node has resumed.
Exit status: 0 if the promise held, 1 if the bug showed, 2 if undecided.
"""

import http.client
import json
import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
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


def write_tls_request(cluster, request_line, sends_close_notify):
    """Returns the socket, the TLS object, its input, and the unsent end of the handshake with the request."""
    connection = socket.create_connection((HOST, BASE_PORT), 5)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    tls = cluster.tls_context.wrap_bio(incoming, outgoing, server_hostname=HOST)
    while True:
        try:
            tls.do_handshake()
            break
        except ssl.SSLWantReadError:
            connection.sendall(outgoing.read())
            incoming.write(connection.recv(65536))
    authorization = cluster.headers["Authorization"]
    tls.write(f"{request_line} HTTP/1.1\r\nHost: {HOST}\r\nAuthorization: {authorization}\r\n\r\n".encode())
    if sends_close_notify:
        try:
            tls.unwrap()
        except ssl.SSLWantReadError:
            pass
    return connection, tls, incoming, outgoing.read()


def check_promise(cluster):
    cluster.create_credentials()
    cluster.start_node()
    cluster.initialize_cluster()
    callers = [write_tls_request(cluster, "GET /v1/runs/order?waitMs=300000", False) for _ in range(200)]
    cluster.processes[0].send_signal(signal.SIGSTOP)
    time.sleep(0.1)
    for connection, _, _, output in callers:
        connection.sendall(output)
        if not IS_CONTROL:
            connection.close()
    time.sleep(1)
    cluster.processes[0].send_signal(signal.SIGCONT)
    time.sleep(1)
    for connection, *_ in callers:
        connection.close()
    time.sleep(int(os.environ.get("WAIT_SECONDS", "15")))
    metrics = cluster.send_request("GET", "/metrics")[1]
    # The request for the metrics has a connection of its own.
    open_count = int(float(re.search(rb"^mailrun_http_connections\S* (\S+)", metrics, re.M)[1])) - 1
    print(f"{open_count} of 200 long polls are still open, although all callers have left")
    return open_count == 0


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
