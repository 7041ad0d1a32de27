#!/usr/bin/env python3
"""LIMIT-10: a quarter of http-max-buffered is kept for bodies up to 16 KiB.

120 senders upload 1 MB each in 2 s, again and again, which fills the share of large bodies. Signed
webhooks of 4 KB arrive in two parts, 50 ms apart. So do sends of the same size, for comparison.
CONTROL=1 has 30 uploaders, which fit into the share.
Exit status: 0 if the promise held, 1 if the bug showed, 2 if undecided.
"""

import collections
import hashlib
import hmac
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


SECRET = b"0123456789abcdef0123"


def send_in_parts(parts, interval_seconds):
    """Returns the status of the response, or "closed"."""
    try:
        with socket.create_connection((HOST, BASE_PORT), 10) as connection:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for index, part in enumerate(parts):
                time.sleep(interval_seconds if index else 0)
                connection.sendall(part)
            return connection.recv(4096)[9:12].decode() or "closed"
    except ConnectionError:
        return "closed"


def format_head(path, body):
    signature = hmac.new(SECRET, body, hashlib.sha256).hexdigest()
    return (f"POST {path} HTTP/1.1\r\nHost: localhost\r\nX-Signature: {signature}\r\n"
            f"Content-Length: {len(body)}\r\n\r\n").encode()


def upload_until_stopped(stop_event):
    head = format_head("/v1/runs/order/events/document?referenceId=document", bytes(1_000_000))
    while not stop_event.is_set():
        send_in_parts([head] + [bytes(50_000)] * 20, 0.1)


def check_promise(cluster):
    settings = {"secret": SECRET.decode(), "signature-header": "X-Signature", "signature-format": "hex",
                "run-id-pointer": "/run", "event-name-pointer": "/type", "reference-pointer": "/id"}
    (cluster.directory / "webhooks.conf").write_text(
        "".join(f"payments.{name} = {value}\n" for name, value in settings.items()))
    cluster.start_node("--webhooks", "webhooks.conf")
    cluster.initialize_cluster()
    stop_event = threading.Event()
    for _ in range(30 if IS_CONTROL else 120):
        threading.Thread(target=upload_until_stopped, args=(stop_event,), daemon=True).start()
        time.sleep(0.017)
    time.sleep(2)
    statuses = {"/v1/webhooks/payments": collections.Counter(), "/v1/runs/order/events/payment": collections.Counter()}
    for index in range(100):
        body = json.dumps({"run": "order", "type": "payment", "id": f"evt_{index}", "note": "x" * 4000}).encode()
        for path, counter in statuses.items():
            counter[send_in_parts([format_head(path, body) + body[:1200], body[1200:]], 0.05)] += 1
    used_bytes = re.search(rb"^mailrun_http_buffered_bytes\S* (\S+)", cluster.send_request("GET", "/metrics")[1], re.M)
    stop_event.set()
    for path, counter in statuses.items():
        print(path, dict(counter))
    if used_bytes:
        print(f"{float(used_bytes[1]) / 2**20:.0f} of 64 MiB are in use")
    return statuses["/v1/webhooks/payments"]["202"] == 100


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
