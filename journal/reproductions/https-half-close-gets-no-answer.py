#!/usr/bin/env python3
"""HTTP-1: a sender that half-closes its HTTPS connection gets its answer.

Each sender writes one request over TLS 1.3, then close_notify, shuts down its output and reads.
CONTROL=1 leaves out close_notify.
Exit status: 0 if the promise held, 1 if the bug showed, 2 if undecided.
"""

import http.client
import json
import os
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
    answer_count = 0
    for _ in range(20):
        connection, tls, incoming, output = write_tls_request(
            cluster, "POST /v1/runs/order/events/payment", not IS_CONTROL)
        with connection:
            connection.sendall(output)
            connection.shutdown(socket.SHUT_WR)
            while data := connection.recv(65536):
                incoming.write(data)
                try:
                    answer_count += tls.read(4096).startswith(b"HTTP/1.1 202")
                    break
                except ssl.SSLWantReadError:
                    continue
                except ssl.SSLZeroReturnError:
                    break
    time.sleep(1)
    print(f"20 sends: {cluster.count_events()} stored, {answer_count} answered")
    return answer_count == 20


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
