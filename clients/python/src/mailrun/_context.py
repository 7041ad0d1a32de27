"""The recorded operations of a run. Each is one call of the sidecar's protocol."""

import logging
from collections.abc import Callable, Mapping, MutableMapping, Sequence
from dataclasses import dataclass, field
from datetime import datetime
from functools import cached_property
from typing import Any, Generic, Literal, NoReturn, TypeVar, overload
from uuid import UUID

from mailrun._codec import Codec, Payload, encode_status, encode_untyped, get_codec
from mailrun._errors import Suspension, TerminalError
from mailrun._event_key import EventKey
from mailrun._execution import Execution, checking_value, get_result, require_evaluated
from mailrun._outcomes import Message
from mailrun._steps import Step, StepContext, StepOptions
from mailrun._times import Duration, from_epoch_millis, to_epoch_millis, to_millis

T = TypeVar("T")
S = TypeVar("S")

# The sidecar holds several copies of a frame, so each has about the size of one payload.
_CHILD_BATCH_LENGTH = 1 << 20


class Received(Generic[T]):
    """An event that the run has read."""

    def __init__(self, execution: Execution, event: Message, codec: Codec) -> None:
        self.name: str = event["name"]
        self.sequence: int = event["sequence"]
        self.reference_id: str = event["referenceId"]
        self.accepted_at = from_epoch_millis(event["acceptedAt"])
        self.key: str | None = event["key"]
        self.headers: Mapping[str, str] = event["headers"]
        self._execution = execution
        self._reference = execution.create_reference(event=event["event"])
        self._codec = codec

    def payload(self) -> T:
        """Decodes the payload. If the handler catches `PayloadDecodeError`, it is a dead letter."""
        value: T = self._execution.read_payload(self._reference, self._codec)
        return value

    def reply(self, value: object) -> None:
        """Answers the sender, with the handler's next wait, step or result."""
        payload = self._execution.encode_or_park("the reply", value, encode_untyped)
        self._execution.call("reply", value=payload, **self._reference)

    def matches(self, key: EventKey[Any]) -> bool:
        return self.name == key.name

    def __repr__(self) -> str:
        return f"Received(name={self.name!r}, sequence={self.sequence})"


@dataclass(frozen=True)
class Loop(Generic[S]):
    """The outcome of an iteration of `WorkflowContext.loop`."""

    state: S
    is_last: bool

    @staticmethod
    def next(state: T) -> "Loop[T]":
        return Loop(state, False)

    @staticmethod
    def exit(state: T) -> "Loop[T]":
        return Loop(state, True)


@dataclass(frozen=True)
class ChildRequest:
    """A run to start as a child."""

    run_id: str
    workflow: str
    input: object = None
    labels: Mapping[str, str] = field(default_factory=dict)
    parent_close_policy: Literal["abandon", "cancel", "terminate"] = "abandon"


class ChildRun(Generic[T]):
    """A child that has started."""

    def __init__(self, execution: Execution, child: Message, result_type: Any) -> None:
        self.run_id: str = child["runId"]
        self.outcome_key: EventKey[T] = EventKey(child["eventName"], result_type)
        """A key for a wait with a timeout or other keys. `payload()` acts as `await_result()`."""
        self._reference = execution.create_reference(child=child["child"])
        self.outcome_key._reference = self._reference
        self._execution = execution

    def await_result(self) -> T:
        """Waits until the child closes. Raises `ChildFailedError` unless it has completed."""
        value: T = self._execution.read_payload(self._reference, self.outcome_key._codec)
        return value

    def cancel(self) -> None:
        """Requests the child's cancellation, without waiting."""
        self._execution.call("cancelChild", **self._reference)


class ChildStartError(TerminalError):
    """The run IDs in `codes_by_run_id` were not started. All other children were."""

    def __init__(
        self, message: str, started_children: list[ChildRun[Any]], codes_by_run_id: dict[str, str]
    ) -> None:
        super().__init__(message)
        self.started_children = started_children
        self.codes_by_run_id = codes_by_run_id


class _ReplayLogger(logging.LoggerAdapter[logging.Logger]):
    def __init__(self, execution: Execution, workflow: str, run_id: str) -> None:
        super().__init__(logging.getLogger(f"workflow.{workflow}"), {"run_id": run_id})
        self._execution = execution

    def isEnabledFor(self, level: int) -> bool:  # noqa: N802
        return self.logger.isEnabledFor(level) and not self._execution.is_replaying()

    def process(
        self, msg: object, kwargs: MutableMapping[str, Any]
    ) -> tuple[object, MutableMapping[str, Any]]:
        return msg, {**kwargs, "extra": {**(self.extra or {}), **(kwargs.get("extra") or {})}}


class WorkflowContext:
    """The recorded operations of a run. On replay, each call returns its recorded outcome.

    It belongs to the handler's thread, and cannot be used inside a step. A call may suspend the
    run by raising a `BaseException`, so `finally` blocks can run more than once. Once a handler is
    suspending, further calls raise it again, and its return value is ignored.
    """

    def __init__(self, execution: Execution, invocation: Message, input_codec: Codec) -> None:
        self.run_id: str = invocation["runId"]
        self.workflow: str = invocation["workflow"]
        self.started_at = from_epoch_millis(invocation["startedAt"])
        self.headers: Mapping[str, str] = invocation["headers"]
        self._execution = execution
        self._call = execution.call
        self._input_codec = input_codec

    @cached_property
    def logger(self) -> logging.LoggerAdapter[logging.Logger]:
        """The logger `workflow.NAME`, which is silent during replay. Its records have `run_id`."""
        return _ReplayLogger(self._execution, self.workflow, self.run_id)

    @overload
    def wait_for(self, key: EventKey[T]) -> Received[T]: ...
    @overload
    def wait_for(
        self,
        key: EventKey[T],
        *,
        timeout: Duration | None = None,
        deadline: datetime | None = None,
        close_on_timeout: bool = False,
    ) -> Received[T] | None: ...
    def wait_for(
        self,
        key: EventKey[T],
        *,
        timeout: Duration | None = None,
        deadline: datetime | None = None,
        close_on_timeout: bool = False,
    ) -> Received[T] | None:
        """Reads the oldest unread event of `key`, or returns None after a timeout.

        With `close_on_timeout`, each event of that name is either read or refused to its sender.
        Without a timeout, it raises `TerminalError` if the name is closed.
        """
        if timeout is None and deadline is None:
            return self._await_events([key], {"required": True})[0]
        return self.wait_for_any(
            [key], timeout=timeout, deadline=deadline, close_on_timeout=close_on_timeout
        )

    def wait_for_any(
        self,
        keys: Sequence[EventKey[Any]],
        *,
        timeout: Duration | None = None,
        deadline: datetime | None = None,
        close_on_timeout: bool = False,
    ) -> Received[Any] | None:
        """Reads the oldest unread event among `keys`, or returns None after a timeout."""
        events = self._await_events(keys, _format_timeout(timeout, deadline, close_on_timeout))
        return events[0] if events else None

    def wait_for_batch(
        self,
        keys: Sequence[EventKey[Any]],
        max_events: int,
        *,
        timeout: Duration | None = None,
        deadline: datetime | None = None,
        close_on_timeout: bool = False,
    ) -> list[Received[Any]]:
        """Reads 1 to `max_events` events as one outcome, or none after a timeout."""
        options = _format_timeout(timeout, deadline, close_on_timeout)
        return self._await_events(keys, {**options, "maxEvents": max_events})

    def sleep(self, duration: Duration) -> None:
        self._call("sleep", durationMs=to_millis(duration))

    def sleep_until(self, deadline: datetime) -> None:
        self._call("sleepUntil", deadline=to_epoch_millis(deadline))

    def close_event_at(self, key: EventKey[Any], time: datetime) -> None:
        """Refuses the events of `key` from `time` on, whatever the handler is doing then."""
        self._call("closeEventAt", name=key.name, time=to_epoch_millis(time))

    def close_mailbox(self, *keys: EventKey[Any]) -> list[Received[Any]]:
        """Refuses later sends, and reads all unread events. One without a key has `bytes`."""
        codecs = {key.name: key._codec for key in keys}
        events: list[Received[Any]] = []
        page = self._call("closeMailbox", paged=True)
        while page:
            events += [
                Received(self._execution, event, codecs.get(event["name"]) or get_codec(bytes))
                for event in page
            ]
            page = self._call("readMailboxEvents")
        return events

    @overload
    def step(
        self,
        name: str,
        result_type: None,
        function: Callable[[StepContext], object],
        options: StepOptions | None = None,
    ) -> None: ...
    @overload
    def step(
        self,
        name: str,
        result_type: object,
        function: Callable[[StepContext], T],
        options: StepOptions | None = None,
    ) -> T: ...
    def step(
        self,
        name: str,
        result_type: object,
        function: Callable[[StepContext], object],
        options: StepOptions | None = None,
    ) -> object:
        """Executes a side effect at least once, and records exactly one result.

        The `result_type` None discards the result. Raises `StepFailedError` if `function` raises
        `TerminalError`, or its last permitted attempt fails.
        """
        return self.parallel([Step(name, result_type, function, options)])[0]

    def parallel(self, steps: Sequence[Step[T]]) -> list[T]:
        """Executes `steps` on threads, and returns when each has a result or has failed."""
        return self._execution.run_steps(steps)

    def loop(
        self, name: str, state_type: object, initial_state: S, body: Callable[[S], Loop[S]]
    ) -> S:
        """Repeats `body` until it returns `Loop.exit`. A replay starts at the latest state.

        `body` must not change an object that it captures, because a replay does not repeat that.
        """
        codec, subject = get_codec(state_type), f"the state of loop {name!r}"

        def run_iteration(invocation: Message) -> Message:
            outcome = body(self._execution.decode_or_park(subject, invocation["state"], codec))
            with checking_value(subject):
                if not isinstance(outcome, Loop):
                    raise TypeError("The body must return Loop.next(state) or Loop.exit(state)")
                payload = self._execution.encode_value(outcome.state, codec.encode)
            return {"type": "return", "value": payload, "last": outcome.is_last}

        initial_payload = self._execution.encode_or_park(subject, initial_state, codec.encode)
        call = {"type": "loop", "name": name, "state": initial_payload}
        last_payload = self._execution.call_with_body(call, run_iteration)
        state: S = self._execution.decode_or_park(subject, last_payload, codec)
        return state

    def scope(self, name: str, result_type: object, body: Callable[[], T]) -> T:
        """Runs `body` and records its result, which later replays return without running it."""
        codec, subject = get_codec(result_type), f"the result of scope {name!r}"

        def run_body(_: Message) -> Message:
            value = body()
            with checking_value(subject):
                require_evaluated(value)
                payload = self._execution.encode_value(value, codec.encode)
            return {"type": "return", "value": payload}

        payload = self._execution.call_with_body({"type": "scope", "name": name}, run_body)
        result: T = self._execution.decode_or_park(subject, payload, codec)
        return result

    def shield(self, block: Callable[[], T]) -> T:
        """Runs `block`, in which a cancellation ends no sleep, child wait or step."""
        results: list[T] = []

        def run_block(_: Message) -> Message:
            results.append(block())
            return {"type": "return", "value": "null"}

        self._execution.call_with_body({"type": "shield"}, run_block)
        return results[0]

    @overload
    def start_child(self, request: ChildRequest, result_type: type[T]) -> ChildRun[T]: ...
    @overload
    def start_child(self, request: ChildRequest, result_type: object) -> ChildRun[Any]: ...
    def start_child(self, request: ChildRequest, result_type: object) -> ChildRun[Any]:
        """Starts a child exactly once. Raises `ChildStartError` if its run ID exists."""
        return self.start_children([request], result_type)[0]

    @overload
    def start_children(
        self, requests: Sequence[ChildRequest], result_type: type[T]
    ) -> list[ChildRun[T]]: ...
    @overload
    def start_children(
        self, requests: Sequence[ChildRequest], result_type: object
    ) -> list[ChildRun[Any]]: ...
    def start_children(
        self, requests: Sequence[ChildRequest], result_type: object
    ) -> list[ChildRun[Any]]:
        """Starts children in batches. Raises `ChildStartError` if a run ID exists."""
        get_codec(result_type)
        children = [
            {
                "runId": request.run_id,
                "workflow": request.workflow,
                "input": self._execution.encode_or_raise(
                    f"the input of child {request.run_id!r}", request.input, encode_untyped
                ),
                "labels": dict(request.labels),
                "parentClosePolicy": request.parent_close_policy,
            }
            for request in requests
        ]
        batches = _split_children(children)
        for batch in batches[1:]:
            # An invalid request starts no child.
            self._call("checkChildren", children=batch)
        started: list[ChildRun[Any]] = []
        codes_by_run_id: dict[str, str] = {}
        messages = []
        for batch in batches:
            answer = self._execution.request_answer({"type": "startChildren", "children": batch})
            is_partial = answer.get("kind") == "childStart"
            started += [
                ChildRun(self._execution, child, result_type)
                for child in (answer["children"] if is_partial else get_result(answer))
            ]
            if is_partial:
                codes_by_run_id |= answer["codes"]
                messages.append(answer["message"])
        if messages:
            raise ChildStartError("; ".join(messages), started, codes_by_run_id)
        return started

    def await_results(self, children: Sequence[ChildRun[T]]) -> list[T]:
        """Waits until all have closed. Raises `ChildFailedError` for the first without a result.

        If each has one, raises `PayloadDecodeError` for the first that does not fit its type.
        """
        self._call("awaitChildren", children=[child._reference for child in children])
        return [child.await_result() for child in children]

    def send(self, run_id: str, key: EventKey[T], payload: T) -> int:
        """Sends an event exactly once, and returns its sequence, or raises `SendRefusedError`."""
        encoded = self._encode_event(key, payload)
        return int(self._call("send", runId=run_id, name=key.name, payload=encoded))

    def send_to_key(
        self, key: str, event: EventKey[T], payload: T, *, buffer: bool = False
    ) -> None:
        """Sends to the holder or subscribers of `key`. With `buffer`, an unused key queues it."""
        encoded = self._encode_event(event, payload)
        self._call("sendToKey", key=key, name=event.name, payload=encoded, buffer=buffer)

    def claim_key(self, key: str) -> None:
        """Makes this run the only holder of `key`, or raises `KeyInUseError`."""
        self._call("claimKey", key=key)

    def subscribe(self, key: str) -> None:
        """Makes this run a subscriber of `key`, or raises `KeyInUseError` if a run holds it."""
        self._call("subscribe", key=key)

    def release_key(self, key: str) -> None:
        self._call("releaseKey", key=key)

    def continue_as_new(self, workflow_input: object) -> NoReturn:
        """Restarts the handler with an empty history. Unread events and reference IDs are kept."""
        payload = self._execution.encode_or_park(
            "the input of continue_as_new", workflow_input, self._input_codec.encode
        )
        self._call("continueAsNew", input=payload)
        raise Suspension

    def get_version(self, change_id: str, latest_version: int) -> int:
        """Returns 0 if the run has passed this point on earlier code, else the recorded version."""
        return int(self._call("getVersion", changeId=change_id, version=latest_version))

    def retire_version(self, change_id: str, version: int) -> None:
        """Replaces `get_version` once no open run has a version below `version`."""
        self._call("retireVersion", changeId=change_id, version=version)

    def is_cancellation_requested(self) -> bool:
        """Records whether the run's cancellation was requested. This does not deliver it."""
        return bool(self._call("isCancellationRequested"))

    def current_time(self) -> datetime:
        """Records cluster time, in UTC."""
        return from_epoch_millis(self._call("currentTime"))

    def random_uuid(self) -> UUID:
        """Records a random UUID."""
        return UUID(self._call("randomUuid"))

    def set_status_value(self, value: object) -> None:
        """Publishes `value` to readers of the run, with the next wait, step or result."""
        payload = self._execution.encode_or_park("the status value", value, encode_status)
        self._call("setStatusValue", value=payload)

    def set_label(self, name: str, value: str) -> None:
        """Gives the run a label, by which a search finds it, with the next wait, step or result."""
        self._call("setLabel", name=name, value=value)

    def remove_label(self, name: str) -> None:
        self._call("removeLabel", name=name)

    def _encode_event(self, key: EventKey[T], payload: T) -> Payload:
        subject = f"the payload of event {key.name!r}"
        return self._execution.encode_or_raise(subject, payload, key._codec.encode)

    def _await_events(self, keys: Sequence[EventKey[Any]], options: Message) -> list[Received[Any]]:
        codecs = {key.name: key._codec for key in keys}
        events = self._call("wait", keys=[key._reference for key in keys], **options)
        return [Received(self._execution, event, codecs[event["name"]]) for event in events]


def _split_children(children: list[Message]) -> list[list[Message]]:
    batches: list[list[Message]] = [[]]
    run_ids, batch_length = set(), 0
    for child in children:
        if child["runId"] in run_ids:
            raise ValueError(f'requests contains run ID "{child["runId"]}" twice')
        run_ids.add(child["runId"])
        if batch_length >= _CHILD_BATCH_LENGTH:
            batches.append([])
            batch_length = 0
        batches[-1].append(child)
        batch_length += len(str(child))
    return batches


def _format_timeout(
    timeout: Duration | None, deadline: datetime | None, close_on_timeout: bool
) -> Message:
    return {
        "timeoutMs": None if timeout is None else to_millis(timeout),
        "deadline": None if deadline is None else to_epoch_millis(deadline),
        "closeOnTimeout": close_on_timeout,
    }
