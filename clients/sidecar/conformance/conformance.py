"""Tests a host of the sidecar's protocol, in any language, against a running cluster.

Usage: python3 conformance.py HOST_COMMAND [ARGUMENT...]

README.md specifies the host's workflow and the actions of the cases.
"""

import contextlib
import http.client
import json
import os
import signal
import ssl
import subprocess
import sys
import tempfile
import time
import uuid
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

TIMEOUT_SECONDS = 90


def load_cases() -> dict[str, Any]:
    cases: dict[str, Any] = {}
    for path in sorted(Path(__file__).parent.glob("*.json")):
        cases |= json.loads(path.read_bytes())
    return cases


def send_request(method: str, path: str, body: str | None = None) -> Any:
    """Sends one request to MAILRUN_URL, and returns the JSON of its answer."""
    url = urlsplit(os.environ.get("MAILRUN_URL", "http://127.0.0.1:7420").split(",")[0])
    headers = {"Content-Type": "application/json"}
    if token_file := os.environ.get("MAILRUN_TOKEN_FILE"):
        headers["Authorization"] = "Bearer " + Path(token_file).read_text().strip()
    connection = http.client.HTTPConnection(url.netloc, timeout=TIMEOUT_SECONDS)
    if url.scheme == "https":
        tls = ssl.create_default_context(cafile=os.environ.get("MAILRUN_CA_FILE"))
        connection = http.client.HTTPSConnection(url.netloc, timeout=TIMEOUT_SECONDS, context=tls)
    with contextlib.closing(connection):
        connection.request(method, path, None if body is None else body.encode(), headers)
        return json.load(connection.getresponse())


def matches_pattern(pattern: Any, actual: Any) -> bool:
    """An object needs only the pattern's fields, and a string `*TEXT*` only contains the text."""
    if isinstance(pattern, dict):
        return isinstance(actual, dict) and all(
            matches_pattern(value, actual.get(name)) for name, value in pattern.items()
        )
    if isinstance(pattern, list):
        return (
            isinstance(actual, list)
            and len(pattern) == len(actual)
            and all(map(matches_pattern, pattern, actual))
        )
    if isinstance(pattern, str) and pattern.startswith("*"):
        return isinstance(actual, str) and pattern.strip("*") in actual
    return type(pattern) is type(actual) and bool(pattern == actual)


def wait_for_match(pattern: Any, read_actual: Callable[[], Any]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not matches_pattern(pattern, actual := read_actual()):
        if time.monotonic() > deadline:
            raise AssertionError(f"expected {json.dumps(pattern)}, but got {json.dumps(actual)}")
        time.sleep(0.02)


def read_process_status(pid: int | str) -> tuple[str, int]:
    """Returns the state and the parent's ID. A process that has ended has the state Z."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
    except OSError:
        return "Z", 0
    return fields[0].decode(), int(fields[1])


def find_child_pids(parent_pid: int) -> list[int]:
    pids = filter(str.isdecimal, os.listdir("/proc"))
    return [int(pid) for pid in pids if read_process_status(pid)[1] == parent_pid]


class Fixture:
    """The hosts of one workflow name, and the directory that their steps use."""

    def __init__(self, command: list[str], directory: Path) -> None:
        self.workflow = f"conformance-{uuid.uuid4()}"
        self.directory = directory
        self.hosts: dict[str, subprocess.Popen[bytes]] = {}
        self._command = command
        self._sidecar_pids: dict[str, int] = {}

    def start_host(self, name: str, version: int = 1) -> None:
        variables = {
            "CONFORMANCE_WORKFLOW": self.workflow,
            "CONFORMANCE_DIRECTORY": str(self.directory),
            "CONFORMANCE_HOST": name,
            "CONFORMANCE_VERSION": str(version),
        }
        self.hosts[name] = subprocess.Popen(self._command, env=os.environ | variables)

    def send_signal(self, name: str, signal_name: str, is_for_sidecar: bool) -> None:
        host = self.hosts[name]
        if signal_name != "CONT":
            (self._sidecar_pids[name],) = find_child_pids(host.pid)
        pid = self._sidecar_pids[name] if is_for_sidecar else host.pid
        os.kill(pid, signal.Signals["SIG" + signal_name])

    def await_sidecar_exit(self, name: str) -> None:
        wait_for_match("Z", lambda: read_process_status(self._sidecar_pids[name])[0])

    def read_attempts(self, run_id: str) -> list[Any]:
        """Returns the run's lines of attempts.jsonl, with each key replaced by its index."""
        path = self.directory / "attempts.jsonl"
        lines = path.read_text().split("\n")[:-1] if path.exists() else []
        attempts = [attempt for attempt in map(json.loads, lines) if attempt["runId"] == run_id]
        keys = list(dict.fromkeys(attempt["key"] for attempt in attempts))
        return [attempt | {"key": keys.index(attempt["key"])} for attempt in attempts]

    def close(self) -> None:
        for host in self.hosts.values():
            if host.poll() is None:
                for pid in [*find_child_pids(host.pid), host.pid]:
                    with contextlib.suppress(ProcessLookupError):
                        os.kill(pid, signal.SIGKILL)
                host.wait()


@contextlib.contextmanager
def open_fixture(command: list[str]) -> Iterator[Fixture]:
    with (
        tempfile.TemporaryDirectory() as directory,
        contextlib.closing(Fixture(command, Path(directory))) as fixture,
    ):
        fixture.start_host("first")
        yield fixture


def run_case(case: Any, command: list[str], shared_fixture: Fixture) -> None:
    """A case that sends signals gets hosts of its own."""
    is_isolated = any("signal" in action for action in case["actions"])
    run_id = f"conformance-{uuid.uuid4()}"
    with (
        open_fixture(command) if is_isolated else contextlib.nullcontext(shared_fixture) as fixture
    ):
        text = json.dumps(case).replace("$run", run_id)
        resolved = json.loads(text)
        body = json.dumps({"workflow": fixture.workflow, "input": resolved["input"]})
        start_action = {"put": "", "body": body, "expect": {"outcome": "started"}}
        for action in [start_action, *resolved["actions"]]:
            _perform_action(action, run_id, fixture)


def _perform_action(action: Any, run_id: str, fixture: Fixture) -> None:
    def format_path(path: str) -> str:
        return path if path.startswith("/v1/") else f"/v1/runs/{run_id}{path}"

    match action:
        case {"get": path, "expect": pattern}:
            wait_for_match(pattern, lambda: send_request("GET", format_path(path)))
        case {"post": path, "expect": pattern} | {"put": path, "expect": pattern}:
            method = "POST" if "post" in action else "PUT"
            answer = send_request(method, format_path(path), action.get("body"))
            if not matches_pattern(pattern, answer):
                raise AssertionError(f"{action} got {answer}")
        case {"attempts": pattern}:
            wait_for_match(pattern, lambda: fixture.read_attempts(run_id))
        case {"release": step_name}:
            (fixture.directory / f"{run_id}.{step_name}").touch()
        case {"startHost": name}:
            fixture.start_host(name, action.get("version", 1))
        case {"signal": signal_name, "host": name}:
            fixture.send_signal(name, signal_name, action.get("sidecar", False))
        case {"sidecarExits": name}:
            fixture.await_sidecar_exit(name)
        case {"hostExits": name}:
            wait_for_match(0, fixture.hosts[name].poll)
        case _:
            raise ValueError(f"unknown action {action}")


def main() -> int:
    command = sys.argv[1:]
    if not command:
        sys.exit(__doc__)
    failure_count = 0
    with open_fixture(command) as shared_fixture:
        for name, case in load_cases().items():
            try:
                run_case(case, command, shared_fixture)
                print(f"PASS {name}", flush=True)
            except AssertionError as error:
                print(f"FAIL {name}: {error}", flush=True)
                failure_count += 1
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
