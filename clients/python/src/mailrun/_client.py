"""The client, which uses the HTTP API and needs no sidecar."""

import base64
import os
import time
import uuid
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field, replace
from datetime import datetime
from typing import Any, Generic, Literal, Self, TypedDict, TypeVar, Unpack, overload
from urllib.parse import quote

from mailrun._codec import encode_untyped, get_codec
from mailrun._credentials import StrPath, resolve_access_token, resolve_ca_file, split_list
from mailrun._decoding import convert_untyped
from mailrun._encoding import encode_json
from mailrun._errors import (
    OutcomeUnknownError,
    PayloadDecodeError,
    PayloadEncodeError,
    RequestRefusedError,
    RunFailedError,
)
from mailrun._event_key import EventKey
from mailrun._http import MAX_WAIT_SECONDS, Document, HttpTransport, Request
from mailrun._times import Duration, from_epoch_millis, to_epoch_millis, to_seconds

T = TypeVar("T")
R = TypeVar("R")

RunStatus = Literal["running", "parked", "cancelling", "completed", "failed", "cancelled"]

_MAX_NAME_BYTES = 512
_MAX_PAYLOAD_BYTES = 1 << 20
# A node that stops during a long poll is noticed only at its end.
_POLL_SECONDS = 10
# Until a request's first answer, the client cannot tell a stored event from a stopped node.
_FIRST_REPLY_POLL_SECONDS = 1
_REPLY_RETRY_DELAY_SECONDS = 0.1
_PAGE_SIZE = 1000


class RunFilter(TypedDict, total=False):
    """The conditions of a search. All must match."""

    workflow: str
    status: RunStatus
    labels: Mapping[str, str]
    waiting_for: str
    failure_type: str
    retrying_step: str
    started_after: datetime
    started_before: datetime
    closed_after: datetime
    closed_before: datetime


@dataclass(frozen=True)
class StartResult:
    is_new: bool
    """False if the run existed, which includes a start whose first answer was lost."""
    conflict: bool
    """Whether the run exists with another workflow or input."""


@dataclass(frozen=True)
class SendResult:
    """The event is durable. It is `queued` if it waits at a key, and is in no mailbox yet."""

    outcome: Literal["accepted", "duplicate", "queued"]
    reference_id: str
    run_id: str | None
    sequence: int | None
    conflict: bool
    """Whether an earlier event with this reference ID, which stands, had other content."""


@dataclass(frozen=True)
class Reply(Generic[R]):
    """The answer to a request. `value` is None unless `state` is `replied`."""

    send: SendResult
    state: Literal["replied", "pending", "none", "expired"]
    value: R | None


@dataclass(frozen=True)
class RunSummary:
    run_id: str
    workflow: str
    status: RunStatus
    started_at: datetime
    closed_at: datetime | None
    labels: dict[str, str]


@dataclass(frozen=True)
class RunInfo(RunSummary):
    status_value: Any
    waiting_for: list[str]
    failure_type: str | None
    """Why the run has failed or is parked."""
    failure_message: str | None
    erased_at: datetime | None
    """When the run's values were erased. They are then None."""
    document: dict[str, Any] = field(repr=False)
    """The whole answer of `GET /v1/runs/{runId}`."""


class Client:
    """Starts runs, sends them events and reads their state. It is thread-safe.

    Each method retries, on all of `urls`, for up to `request_timeout`. It then raises
    `RequestRefusedError` if it has changed nothing, or else `OutcomeUnknownError`.

    Args:
        urls: HTTP ports of nodes or gateways. Default: MAILRUN_URL, or http://127.0.0.1:7420.
        access_token: Default: that of MAILRUN_TOKEN_FILE, or MAILRUN_TOKEN.
        ca_file: The CA certificate for https. Default: MAILRUN_CA_FILE, or the system's.
        request_timeout: Must be less than half of the cluster's run retention.
    """

    def __init__(
        self,
        urls: str | list[str] | None = None,
        *,
        access_token: str | None = None,
        ca_file: StrPath | None = None,
        request_timeout: Duration = 15,
    ) -> None:
        if urls is None:
            urls = os.environ.get("MAILRUN_URL") or "http://127.0.0.1:7420"
        self._transport = HttpTransport(
            split_list(urls),
            resolve_access_token(access_token),
            resolve_ca_file(ca_file),
            to_seconds(request_timeout),
        )
        self._execute = self._transport.execute_request

    def start(
        self,
        run_id: str,
        workflow: str,
        workflow_input: object = None,
        *,
        labels: Mapping[str, str] | None = None,
    ) -> StartResult:
        """Starts a run unless `run_id` exists."""
        if isinstance(workflow_input, bytes):
            raise PayloadEncodeError("workflow_input must be a JSON value, but is bytes")
        start = (
            f'{{"workflow":{encode_json(workflow)},"input":{encode_untyped(workflow_input)},'
            f'"labels":{encode_json(dict(labels or {}))}}}'
        )
        body = _check_size(start.encode(), 2 * _MAX_PAYLOAD_BYTES)
        answer = self._execute(Request("PUT", _format_run_path(run_id), body=body))
        return StartResult(answer["outcome"] == "started", answer.get("conflict", False))

    def send(
        self,
        run_id: str,
        event: EventKey[T],
        payload: T,
        *,
        reference_id: str | None = None,
        start_workflow: str | None = None,
    ) -> SendResult:
        """Puts an event into the run's mailbox, once for each `reference_id`.

        Without `reference_id`, a random one covers the retries of this call. With
        `start_workflow`, a run that does not exist is started without an input, atomically.
        """
        path, query = _format_run_path(run_id), {"startWorkflow": start_workflow}
        return self._send_event(_create_send(path, event, payload, reference_id, query), run_id)[0]

    def send_to_key(
        self,
        key: str,
        event: EventKey[T],
        payload: T,
        *,
        reference_id: str | None = None,
        buffer: bool = False,
    ) -> SendResult:
        """Sends to the holder or subscribers of `key`. With `buffer`, an unused key queues it."""
        path, query = _format_key_path(key), {"buffer": "true" if buffer else None}
        return self._send_event(_create_send(path, event, payload, reference_id, query), None)[0]

    def request(
        self,
        run_id: str,
        event: EventKey[T],
        payload: T,
        reply_type: type[R],
        *,
        timeout: Duration,
        reference_id: str | None = None,
    ) -> Reply[R]:
        """Sends an event, and waits up to `timeout`, at most 5 minutes, for the handler's reply.

        To wait for a `pending` reply again, repeat the request with its reference ID.
        """
        send = _create_send(_format_run_path(run_id), event, payload, reference_id, {})
        return self._request_reply(send, run_id, reply_type, timeout)

    def request_to_key(
        self,
        key: str,
        event: EventKey[T],
        payload: T,
        reply_type: type[R],
        *,
        timeout: Duration,
        reference_id: str | None = None,
    ) -> Reply[R]:
        """Does the same as `request` for the holder of `key`."""
        send = _create_send(_format_key_path(key), event, payload, reference_id, {})
        return self._request_reply(send, None, reply_type, timeout)

    def describe(self, run_id: str) -> RunInfo | None:
        """Returns the run's state, or None if there is no such run."""
        try:
            run = convert_untyped(dict(self._execute(Request("GET", _format_run_path(run_id)))))
        except RequestRefusedError as error:
            if error.code == "run_not_found":
                return None
            raise
        failure = run.get("failure") or {}
        binary_status = run.get("statusValueBase64")
        return RunInfo(
            **vars(_parse_summary(run)),
            status_value=(
                run.get("statusValue") if binary_status is None else base64.b64decode(binary_status)
            ),
            waiting_for=(run["openWait"] or {}).get("names", []),
            failure_type=failure.get("type"),
            failure_message=failure.get("message"),
            erased_at=_parse_time(run.get("erasedAt")),
            document=run,
        )

    @overload
    def await_result(self, run_id: str, result_type: type[R], *, timeout: Duration) -> R: ...
    @overload
    def await_result(self, run_id: str, result_type: object, *, timeout: Duration) -> Any: ...
    def await_result(self, run_id: str, result_type: object, *, timeout: Duration) -> Any:
        """Waits for the run to close. Raises `RunFailedError`, or `TimeoutError` if it is open.

        Raises `PayloadDecodeError` if the result does not fit `result_type`, or has been erased.
        """
        get_codec(result_type)
        poll = Request("GET", _format_run_path(run_id), wait_parameter="waitMs")
        deadline = time.monotonic() + to_seconds(timeout)
        while True:
            wait_seconds = max(0.0, min(deadline - time.monotonic(), _POLL_SECONDS))
            run = self._execute(replace(poll, wait_seconds=wait_seconds))
            if run["status"] == "completed":
                if run.get("erasedAt") is not None:
                    raise PayloadDecodeError(f"The result of run {run_id!r} has been erased")
                return _decode_field(run, "result", result_type)
            if run["status"] in ("failed", "cancelled"):
                failure = run.get("failure") or {}
                raise RunFailedError(
                    run_id, run["status"], failure.get("type", ""), failure.get("message", "")
                )
            if time.monotonic() >= deadline:
                raise TimeoutError(f"run {run_id!r} is still {run['status']}")

    def list_runs(self, **conditions: Unpack[RunFilter]) -> Iterator[RunSummary]:
        """Returns the matching runs in no particular order, and fetches pages on demand."""
        return self._iterate_runs({**_format_filter(conditions), "pageSize": _PAGE_SIZE})

    def count_runs(self, **conditions: Unpack[RunFilter]) -> int:
        request = Request("GET", "/v1/run-count", _format_filter(conditions))
        return int(self._execute(request)["count"])

    def cancel(self, run_id: str, reason: str = "") -> None:
        """Closes the run's mailbox, and lets its handler compensate."""
        self._close_run(run_id, "cancel", reason)

    def terminate(self, run_id: str, reason: str = "") -> None:
        """Closes the run without its handler."""
        self._close_run(run_id, "terminate", reason)

    def close(self) -> None:
        """Closes the idle connections."""
        self._transport.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _send_event(self, send: Request, run_id: str | None) -> tuple[SendResult, Document]:
        reference_id = str(send.query["referenceId"])
        try:
            answer = self._execute(send)
        except OutcomeUnknownError as error:
            error.reference_id = reference_id
            raise
        result = SendResult(
            answer["outcome"],
            reference_id,
            answer.get("runId", run_id),
            answer.get("sequence"),
            answer.get("conflict", False),
        )
        return result, answer

    def _request_reply(
        self, send: Request, run_id: str | None, reply_type: type[R], timeout: Duration
    ) -> Reply[R]:
        get_codec(reply_type)
        wait_seconds = to_seconds(timeout)
        if not 0 <= wait_seconds <= MAX_WAIT_SECONDS:
            raise ValueError(f"timeout must be 0 to {MAX_WAIT_SECONDS} s, but is {wait_seconds}")
        deadline = time.monotonic() + wait_seconds
        request = replace(send, wait_parameter="replyWaitMs")
        wait_seconds = min(wait_seconds, _FIRST_REPLY_POLL_SECONDS)
        poll_time = time.monotonic()
        result, answer = self._send_event(replace(request, wait_seconds=wait_seconds), run_id)
        # An event that a key has queued gets no reply yet.
        while answer["replyState"] == "pending" and result.sequence is not None:
            # A failover ends a node's wait early.
            poll_time = max(poll_time + _REPLY_RETRY_DELAY_SECONDS, time.monotonic())
            wait_seconds = min(deadline - poll_time, _POLL_SECONDS)
            if wait_seconds <= 0:
                break
            time.sleep(max(0.0, poll_time - time.monotonic()))
            try:
                answer = self._execute(replace(request, wait_seconds=wait_seconds))
            except (RequestRefusedError, OutcomeUnknownError):
                # The event is durable, and an exception would deny or doubt that.
                break
        state = answer["replyState"]
        value = _decode_field(answer, "reply", reply_type) if state == "replied" else None
        return Reply(result, state, value)

    def _iterate_runs(self, query: dict[str, object]) -> Iterator[RunSummary]:
        while True:
            page = self._execute(Request("GET", "/v1/runs", query))
            yield from map(_parse_summary, page["runs"])
            if page["nextPageToken"] is None:
                return
            query["pageToken"] = page["nextPageToken"]

    def _close_run(self, run_id: str, action: str, reason: str) -> None:
        body = encode_json({"reason": reason}).encode()
        self._execute(Request("POST", f"{_format_run_path(run_id)}/{action}", body=body))


def _check_name(parameter: str, name: str) -> str:
    if not isinstance(name, str):
        raise TypeError(f"{parameter} must be a str, but is {type(name).__name__}")
    if not 1 <= (byte_count := len(name.encode())) <= _MAX_NAME_BYTES:
        raise ValueError(f"{parameter} must have 1 to 512 bytes, but has {byte_count}")
    return name


def _check_size(body: bytes, max_bytes: int) -> bytes:
    """A node may reset the connection during a large body, which would hide its refusal."""
    if len(body) > max_bytes:
        detail = f"the payload has {len(body)} bytes; the limit is {_MAX_PAYLOAD_BYTES}"
        raise RequestRefusedError("payload_too_large", detail, False)
    return body


def _format_run_path(run_id: str) -> str:
    return "/v1/runs/" + quote(_check_name("run_id", run_id), safe="")


def _format_key_path(key: str) -> str:
    return "/v1/keys/" + quote(_check_name("key", key), safe="")


def _create_send(
    receiver_path: str,
    event: EventKey[T],
    payload: T,
    reference_id: str | None,
    query: Mapping[str, object],
) -> Request:
    encoded = event._codec.encode(payload)
    if isinstance(encoded, str):
        body, content_type = encoded.encode(), "application/json"
    else:
        body, content_type = base64.b64decode(encoded["base64"]), encoded["contentType"]
    reference_id = str(uuid.uuid4()) if reference_id is None else reference_id
    return Request(
        "POST",
        f"{receiver_path}/events/{quote(_check_name('the event name', event.name), safe='')}",
        {**query, "referenceId": _check_name("reference_id", reference_id)},
        _check_size(body, _MAX_PAYLOAD_BYTES),
        content_type,
    )


def _decode_field(document: Document, name: str, value_type: object) -> Any:
    codec = get_codec(value_type)
    if name + "Base64" in document:
        return codec.decode({"base64": document[name + "Base64"]}, is_strict=False)
    return codec.decode(document.get_member_text(name), is_strict=False)


def _parse_time(millis: int | None) -> datetime | None:
    return None if millis is None else from_epoch_millis(millis)


def _parse_summary(run: Mapping[str, Any]) -> RunSummary:
    return RunSummary(
        run["runId"],
        run["workflow"],
        run["status"],
        from_epoch_millis(run["startedAt"]),
        _parse_time(run["closedAt"]),
        run.get("labels", {}),
    )


def _format_filter(conditions: Mapping[str, Any]) -> dict[str, object]:
    query: dict[str, object] = {}
    for name, value in conditions.items():
        if name not in RunFilter.__annotations__:
            raise TypeError(f"{name} is not one of {', '.join(RunFilter.__annotations__)}")
        if name == "labels":
            query["label"] = [f"{label}:{text}" for label, text in value.items()]
        else:
            first_word, _, second_word = name.partition("_")
            parameter = first_word + second_word.capitalize()
            query[parameter] = to_epoch_millis(value) if isinstance(value, datetime) else value
    return query
