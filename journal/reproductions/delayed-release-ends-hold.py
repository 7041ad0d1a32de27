#!/usr/bin/env python3
"""WAIT-11: a hold that was confirmed stays until an operator releases it.

A gateway reaches the node through a proxy. The proxy delays the connection that carries a release, so
the gateway repeats it on another and answers 200. The operator then holds the run HOLD_COUNT (8) times,
and the proxy delivers the first attempt of the release. CONTROL=1 holds the run once.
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


PROXY_HOST = "127.0.0.2"
GATEWAY_HOST = "127.0.0.3"
HOLD_COUNT = 1 if IS_CONTROL else int(os.environ.get("HOLD_COUNT", "8"))


def copy_bytes(source, destination, forwarding_event):
    try:
        while data := source.recv(65536):
            forwarding_event.wait()
            destination.sendall(data)
        destination.shutdown(socket.SHUT_WR)
    except OSError:
        pass


def run_proxy(listener, forwarding_events):
    """Appends to forwarding_events one event for each connection. Clearing it delays the client's bytes."""
    while True:
        client, _ = listener.accept()
        server = socket.create_connection((HOST, listener.getsockname()[1]))
        request_event, response_event = threading.Event(), threading.Event()
        request_event.set()
        response_event.set()
        forwarding_events.append(request_event)
        for arguments in ((client, server, request_event), (server, client, response_event)):
            threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()


def change_hold(cluster, action):
    status, body = cluster.send_request("POST", f"/v1/runs/order/timeouts/{action}", host=GATEWAY_HOST)
    if status != 200:
        raise RuntimeError(f"{action} returned {status} {body}")


def is_held(cluster):
    return bool(json.loads(cluster.send_request("GET", "/v1/runs/order")[1]).get("timeoutsHeld"))


def check_promise(cluster):
    cluster.start_node("--advertise", PROXY_HOST)
    client_events = []
    for port_offset in range(3):
        listener = socket.create_server((PROXY_HOST, BASE_PORT + port_offset))
        threading.Thread(target=run_proxy, args=(listener, client_events if port_offset == 1 else []),
                         daemon=True).start()
    cluster.initialize_cluster()
    cluster.processes.append(subprocess.Popen(
        [LAUNCHER, "gateway", "--listen", GATEWAY_HOST, "--port", str(BASE_PORT), "--addresses",
         f"{PROXY_HOST}:{BASE_PORT + 1}"], env=ENVIRONMENT, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    wait_until(lambda: cluster.send_request("GET", "/health/ready", host=GATEWAY_HOST)[0] == 200)
    change_hold(cluster, "hold")
    delayed_events = list(client_events)
    for event in delayed_events:
        event.clear()
    start_time = time.monotonic()
    change_hold(cluster, "release")
    for _ in range(HOLD_COUNT):
        change_hold(cluster, "hold")
    if not is_held(cluster):
        raise RuntimeError("timeoutsHeld is false after a hold")
    for event in delayed_events:
        event.set()
    print(f"the release and {HOLD_COUNT} holds got 200; the delay ended after {time.monotonic() - start_time:.1f} s")
    time.sleep(1)
    print(f"timeoutsHeld is {is_held(cluster)}")
    return is_held(cluster)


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
