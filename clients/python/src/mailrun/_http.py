"""Executes requests of the HTTP API, and repeats them on other nodes until the answer is known."""

import contextlib
import http.client
import json
import os
import random
import select
import ssl
import time
from collections import deque
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from decimal import Decimal
from typing import Any
from urllib.parse import urlencode, urlsplit

from mailrun._errors import OutcomeUnknownError, RequestRefusedError

Document = dict[str, Any]

MAX_WAIT_SECONDS = 300
_ATTEMPT_TIMEOUT_SECONDS = 5.0
_MIN_BACKOFF_SECONDS = 0.05
_MAX_BACKOFF_SECONDS = 1.0
_MAX_IDLE_CONNECTIONS = 64
_UNKNOWN_OUTCOME_CODES = ("outcome_unknown", "internal_error")


@dataclass(frozen=True)
class Request:
    """A request that can be repeated without a second effect."""

    method: str
    path: str
    query: Mapping[str, object] = field(default_factory=dict)
    body: bytes | None = None
    content_type: str = "application/json"
    wait_parameter: str | None = None
    """The query parameter of a long poll, which gets what remains of `wait_seconds`."""
    wait_seconds: float = 0
    settling_codes: Sequence[str] = ()
    """The refusals which prove that no earlier attempt has taken effect."""


class _AttemptError(Exception):
    def __init__(
        self, refusal: RequestRefusedError, is_unknown: bool, retry_after_seconds: float = 0
    ) -> None:
        self.refusal = refusal
        self.is_unknown = is_unknown
        self.retry_after_seconds = retry_after_seconds


class _Node:
    """The connections to one node or gateway."""

    def __init__(self, url: str, ca_file: str | None) -> None:
        parts = urlsplit(url)
        if parts.scheme not in ("http", "https") or not parts.hostname or parts.username:
            raise ValueError("each of urls must have the form http[s]://HOST[:PORT]")
        self.url = url
        self.path_prefix = parts.path.rstrip("/")
        self._host = parts.hostname
        self._port = parts.port or (443 if parts.scheme == "https" else 80)
        self._tls = ssl.create_default_context(cafile=ca_file) if parts.scheme == "https" else None
        self._idle: deque[tuple[int, http.client.HTTPConnection]] = deque()

    def acquire_connection(self, timeout_seconds: float) -> http.client.HTTPConnection:
        while idle := self._pop_idle():
            pid, connection = idle
            poller = select.poll()
            poller.register(connection.sock, select.POLLIN)
            # A request on a connection that the node has closed would have an unknown outcome.
            if pid == os.getpid() and not poller.poll(0):
                return connection
            connection.close()
        if self._tls is None:
            connection = http.client.HTTPConnection(self._host, self._port, timeout_seconds)
        else:
            connection = http.client.HTTPSConnection(
                self._host, self._port, timeout=timeout_seconds, context=self._tls
            )
        connection.connect()
        return connection

    def release_connection(self, connection: http.client.HTTPConnection) -> None:
        if connection.sock is not None and len(self._idle) < _MAX_IDLE_CONNECTIONS:
            self._idle.append((os.getpid(), connection))
        else:
            connection.close()

    def close(self) -> None:
        while idle := self._pop_idle():
            idle[1].close()

    def _pop_idle(self) -> tuple[int, http.client.HTTPConnection] | None:
        try:
            return self._idle.pop()
        except IndexError:
            return None


class HttpTransport:
    def __init__(
        self, urls: list[str], access_token: str, ca_file: str | None, timeout_seconds: float
    ) -> None:
        if not urls:
            raise ValueError("urls must not be empty")
        if timeout_seconds <= 0:
            raise ValueError(f"request_timeout must be positive, but is {timeout_seconds}")
        self._nodes = [_Node(url, ca_file) for url in urls]
        self._headers = {"Authorization": f"Bearer {access_token}"} if access_token else {}
        self._timeout_seconds = timeout_seconds
        self._preferred_index = 0

    def execute_request(self, request: Request) -> Document:
        """Returns the answer, or raises `RequestRefusedError` or `OutcomeUnknownError`."""
        wait_deadline = time.monotonic() + request.wait_seconds
        deadline = wait_deadline + self._timeout_seconds
        index = first_index = self._preferred_index
        backoff_seconds = _MIN_BACKOFF_SECONDS
        may_have_effect = False
        while True:
            try:
                document = self._attempt_request(
                    self._nodes[index], request, wait_deadline, deadline
                )
            except _AttemptError as error:
                refusal, delay_seconds = error.refusal, error.retry_after_seconds
                may_have_effect |= error.is_unknown and request.method != "GET"
            else:
                self._preferred_index = index
                return document
            if not refusal.is_retryable:
                self._preferred_index = index
                break
            index = (index + 1) % len(self._nodes)
            if index == first_index:
                delay_seconds = max(delay_seconds, backoff_seconds * (1 - random.random() / 2))
                backoff_seconds = min(2 * backoff_seconds, _MAX_BACKOFF_SECONDS)
            if time.monotonic() + delay_seconds >= deadline:
                self._preferred_index = index
                break
            time.sleep(delay_seconds)
        if may_have_effect and refusal.code not in request.settling_codes:
            raise OutcomeUnknownError(f"The request may have taken effect. Last answer: {refusal}")
        raise refusal

    def close(self) -> None:
        for node in self._nodes:
            node.close()

    def _attempt_request(
        self, node: _Node, request: Request, wait_deadline: float, deadline: float
    ) -> Document:
        now = time.monotonic()
        wait_seconds = max(0.0, wait_deadline - now)
        timeout_seconds = max(0.001, min(_ATTEMPT_TIMEOUT_SECONDS, deadline - now - wait_seconds))
        query = {name: value for name, value in request.query.items() if value is not None}
        if request.wait_parameter:
            query[request.wait_parameter] = round(wait_seconds * 1000)
        target = node.path_prefix + request.path + (f"?{urlencode(query, True)}" if query else "")
        headers = {**self._headers, "Content-Type": request.content_type}
        try:
            connection = node.acquire_connection(timeout_seconds)
        except OSError as error:
            is_retryable = not isinstance(error, ssl.SSLCertVerificationError)
            refusal = RequestRefusedError("unavailable", f"{node.url}: {error}", is_retryable)
            raise _AttemptError(refusal, is_unknown=False) from error
        with contextlib.ExitStack() as cleanup:
            cleanup.callback(connection.close)
            try:
                connection.sock.settimeout(wait_seconds + timeout_seconds)
                connection.request(request.method, target, request.body, headers)
                response = connection.getresponse()
                body = response.read()
            except (OSError, http.client.HTTPException) as error:
                if isinstance(error, http.client.BadStatusLine) and str(error).startswith("MRUN"):
                    detail = f"{node.url} is a port for the SDK or for peers; use the HTTP port"
                    refusal = RequestRefusedError("unavailable", detail, False)
                    raise _AttemptError(refusal, is_unknown=False) from error
                refusal = RequestRefusedError("unavailable", f"{node.url}: {error!r}", True)
                raise _AttemptError(refusal, is_unknown=True) from error
            cleanup.pop_all()
        node.release_connection(connection)
        return _parse_response(node.url, response, body)


def _parse_response(url: str, response: http.client.HTTPResponse, body: bytes) -> Document:
    try:
        document = json.loads(body, parse_float=Decimal)
    except ValueError:
        document = None
    status = response.status
    if isinstance(document, dict) and 200 <= status < 300:
        return document
    is_retryable = status in (408, 429) or status >= 500
    if isinstance(document, dict) and {"code", "detail"} <= document.keys():
        code, detail = document["code"], document["detail"]
        is_unknown = code in _UNKNOWN_OUTCOME_CODES
    else:
        # A proxy has answered, perhaps after it had forwarded the request.
        code, detail = "unexpected_response", f"{url} answered with status {status}"
        is_unknown = not 300 <= status < 500
    # After a 503 another node may serve the request, but a 429 asks for less load.
    retry_after = response.getheader("Retry-After", "") if status == 429 else ""
    delay_seconds = int(retry_after) if retry_after.isdecimal() else 0
    raise _AttemptError(RequestRefusedError(code, detail, is_retryable), is_unknown, delay_seconds)
