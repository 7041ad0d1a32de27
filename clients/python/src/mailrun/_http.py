"""Executes requests of the HTTP API, and repeats them on other nodes until the answer is known."""

import contextlib
import http.client
import json
import random
import re
import ssl
import time
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from decimal import Decimal
from typing import Any
from urllib.parse import urlencode

from mailrun._connections import WRITE_CHUNK_BYTES, ConnectionPool
from mailrun._errors import OutcomeUnknownError, RequestRefusedError

MAX_WAIT_SECONDS = 300
# How long an attempt may neither send nor receive a byte, in the first round over the URLs.
_IDLE_TIMEOUT_SECONDS = 5.0
_MIN_BACKOFF_SECONDS = 0.05
_MAX_BACKOFF_SECONDS = 1.0
_UNKNOWN_OUTCOME_CODES = ("outcome_unknown", "internal_error")
_PARSER = json.JSONDecoder(parse_float=Decimal)
_WHITESPACE = re.compile(r"\s*")


class Document(dict[str, Any]):
    """The JSON object of an answer."""

    def __init__(self, members: dict[str, Any], text: str) -> None:
        super().__init__(members)
        self._text = text

    def get_member_text(self, name: str) -> str:
        """Returns the unparsed value of the member `name`. Parsing drops a repeated key."""
        separator_index = self._text.index("{")
        while True:
            member_name, colon_index = self._parse_value(separator_index + 1)
            _, separator_index = self._parse_value(colon_index + 1)
            if member_name == name:
                return self._text[colon_index + 1 : separator_index]

    def _parse_value(self, index: int) -> tuple[object, int]:
        """Returns the value at `index`, and the index of the delimiter that follows it."""
        value, end_index = _PARSER.raw_decode(self._text, self._skip_whitespace(index))
        return value, self._skip_whitespace(end_index)

    def _skip_whitespace(self, index: int) -> int:
        match = _WHITESPACE.match(self._text, index)
        assert match is not None
        return match.end()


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


@dataclass
class _AttemptError(Exception):
    refusal: RequestRefusedError
    is_unknown: bool = False
    is_from_node: bool = False
    """False if `refusal` describes only this URL, such as its certificate or a proxy's 404."""
    has_timed_out: bool = False
    retry_after_seconds: float = 0


class HttpTransport:
    def __init__(
        self, urls: list[str], access_token: str, ca_file: str | None, timeout_seconds: float
    ) -> None:
        if not urls:
            raise ValueError("urls must not be empty")
        if timeout_seconds <= 0:
            raise ValueError(f"request_timeout must be positive, but is {timeout_seconds}")
        self._pools = [ConnectionPool(url, ca_file) for url in urls]
        self._headers = {"Authorization": f"Bearer {access_token}"} if access_token else {}
        self._timeout_seconds = timeout_seconds
        self._preferred_index = 0

    def execute_request(self, request: Request) -> Document:
        """Returns the answer, or raises `RequestRefusedError` or `OutcomeUnknownError`.

        No refusal settles an unanswered attempt. An HTTP request does not expire, so a paused node
        can execute it after a reset of the run, or once the key has another holder.
        """
        errors: list[_AttemptError] = []
        document = self._repeat_attempts(request, errors)
        if document is not None:
            return document
        # A URL that no retry can use must not hide that the others are only unavailable.
        refusal = next(
            (e.refusal for e in reversed(errors) if e.is_from_node or e.refusal.is_retryable),
            errors[-1].refusal,
        )
        if request.method != "GET" and any(error.is_unknown for error in errors):
            message = f"The request may have taken effect, or may still. Last answer: {refusal}"
            raise OutcomeUnknownError(message) from refusal
        raise refusal

    def close(self) -> None:
        for pool in self._pools:
            pool.close()

    def _repeat_attempts(self, request: Request, errors: list[_AttemptError]) -> Document | None:
        """Returns None after a final refusal or the timeout. Appends each failure to `errors`."""
        wait_deadline = time.monotonic() + request.wait_seconds
        deadline = wait_deadline + self._timeout_seconds
        first_index, pool_count = self._preferred_index, len(self._pools)
        indexes = [(first_index + offset) % pool_count for offset in range(pool_count)]
        backoff_seconds, idle_timeout_seconds = _MIN_BACKOFF_SECONDS, _IDLE_TIMEOUT_SECONDS
        delay_seconds = 0.0
        while indexes:
            has_timed_out = False
            for index in tuple(indexes):
                self._preferred_index = index
                if errors and time.monotonic() + delay_seconds >= deadline:
                    return None
                if delay_seconds:
                    time.sleep(delay_seconds)
                try:
                    return self._attempt_request(
                        self._pools[index], request, wait_deadline, deadline, idle_timeout_seconds
                    )
                except _AttemptError as error:
                    errors.append(error)
                    if not error.refusal.is_retryable:
                        if error.is_from_node:
                            return None
                        indexes.remove(index)
                    has_timed_out |= error.has_timed_out
                    delay_seconds = error.retry_after_seconds
            delay_seconds = max(delay_seconds, backoff_seconds * (1 - random.random() / 2))
            backoff_seconds = min(2 * backoff_seconds, _MAX_BACKOFF_SECONDS)
            if has_timed_out:
                # The request itself may be slow, such as a count, or an upload through a proxy.
                idle_timeout_seconds *= 2
        return None

    def _attempt_request(
        self,
        pool: ConnectionPool,
        request: Request,
        wait_deadline: float,
        deadline: float,
        idle_timeout_seconds: float,
    ) -> Document:
        wait_seconds = max(0.0, wait_deadline - time.monotonic())

        def compute_timeout(server_wait_seconds: float = 0) -> float:
            remaining_seconds = deadline - time.monotonic()
            return max(0.001, min(idle_timeout_seconds + server_wait_seconds, remaining_seconds))

        def split_body(body: bytes) -> Iterator[bytes]:
            for start_index in range(0, len(body), WRITE_CHUNK_BYTES):
                stream.settimeout(compute_timeout())
                yield body[start_index : start_index + WRITE_CHUNK_BYTES]

        query = {name: value for name, value in request.query.items() if value is not None}
        if request.wait_parameter:
            query[request.wait_parameter] = round(wait_seconds * 1000)
        target = pool.path_prefix + request.path + (f"?{urlencode(query, True)}" if query else "")
        headers = {**self._headers, "Content-Type": request.content_type}
        if request.body is not None:
            headers["Content-Length"] = str(len(request.body))
        try:
            connection = pool.acquire_connection(compute_timeout())
        except OSError as error:
            is_retryable = not isinstance(error, ssl.SSLCertVerificationError)
            refusal = RequestRefusedError("unavailable", f"{pool.url}: {error}", is_retryable)
            raise _AttemptError(refusal) from error
        stream = connection.http.sock
        with contextlib.ExitStack() as cleanup:
            cleanup.callback(connection.http.close)
            try:
                stream.settimeout(compute_timeout())
                chunks = None if request.body is None else split_body(request.body)
                connection.http.request(request.method, target, chunks, headers)
                stream.settimeout(compute_timeout(wait_seconds))
                response = connection.http.getresponse()
                body = response.read()
            except (OSError, http.client.HTTPException) as error:
                # The idle connections lead to the same address.
                pool.close()
                pool.demote_address(connection.address)
                raise _classify_failure(pool.url, error) from error
            cleanup.pop_all()
        pool.release_connection(connection)
        if response.status >= 500:
            pool.demote_address(connection.address)
        return _parse_response(pool.url, response, body)


def _classify_failure(url: str, error: Exception) -> _AttemptError:
    if isinstance(error, http.client.BadStatusLine) and str(error).startswith("MRUN"):
        detail = f"{url} is a port for the SDK or for peers; use the HTTP port"
        return _AttemptError(RequestRefusedError("unavailable", detail, False))
    refusal = RequestRefusedError("unavailable", f"{url}: {error!r}", True)
    return _AttemptError(refusal, is_unknown=True, has_timed_out=isinstance(error, TimeoutError))


def _parse_response(url: str, response: http.client.HTTPResponse, body: bytes) -> Document:
    try:
        text = body.decode()
        members = _PARSER.decode(text)
    except ValueError:
        members = None
    status = response.status
    if isinstance(members, dict) and 200 <= status < 300:
        return Document(members, text)
    is_from_node = isinstance(members, dict) and {"code", "detail"} <= members.keys()
    if is_from_node:
        code, detail = members["code"], members["detail"]
        # Among the server errors, a node refuses only with 503. A proxy's 504 can have a code too.
        is_unknown = code in _UNKNOWN_OUTCOME_CODES or (status >= 500 and status != 503)
    else:
        # A proxy has answered, perhaps after it had forwarded the request.
        code, detail = "unexpected_response", f"{url} answered with status {status}"
        is_unknown = not 300 <= status < 500
    # After a 503 another node may serve the request, but a 429 asks for less load.
    retry_after = response.getheader("Retry-After", "") if status == 429 else ""
    raise _AttemptError(
        RequestRefusedError(code, detail, status in (408, 429) or status >= 500),
        is_unknown,
        is_from_node,
        retry_after_seconds=int(retry_after) if retry_after.isdecimal() else 0,
    )
