"""A handler gets the value that was sent, and the same outcome in each replay."""

import itertools
import json
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import datetime
from decimal import Decimal

import pytest
from conformance import send_request, wait_for_match
from worker_support import (
    SIGNAL,
    TIMEOUT,
    Handler,
    Runner,
    await_state,
    dispatching_workflow,
    handlers_by_run_id,
)

import mailrun
from mailrun import ChildRequest, Client, EventKey, Loop, Step, StepContext, Worker, WorkflowContext
from mailrun._execution import Execution

ROW = {"price": Decimal("57.50")}


@dataclass
class Parcel:
    grams: int

    def __post_init__(self) -> None:
        self.grams += 200


@dataclass
class Paid:
    id: str
    cents: int


@dataclass
class Voided:
    id: str


def create_child(context: WorkflowContext, name: str, handler: Handler) -> ChildRequest:
    handlers_by_run_id[context.run_id + name] = handler
    return ChildRequest(context.run_id + name, dispatching_workflow.name)


def start_uncached_run(client: Client, run_id: str, handler: Handler) -> Worker:
    """Returns a worker, not yet started, that replays `handler` for each task."""
    client.start(run_id, run_id)
    definition = mailrun.WorkflowDefinition(
        run_id, None, lambda context, _: handler(context), discard_unread=[EventKey("row", dict)]
    )
    return Worker([definition], max_cached_handlers=0)


def use_earlier_rules(monkeypatch: pytest.MonkeyPatch) -> None:
    """Makes the workers that are created later act as those of release 0.4.0."""

    def apply_earlier_rules(_: Execution, convert: Callable[[bool], object]) -> object:
        return convert(True)

    monkeypatch.setattr(Execution, "apply_rules", apply_earlier_rules)
    monkeypatch.setattr("mailrun._worker._PROTOCOL_VERSION", 1)


@pytest.mark.parametrize("workflow_input", [Parcel(1000), {1: "a", "1": "b"}])
def test_client_refuses_an_input_that_would_change(
    client: Client, run_id: str, workflow_input: object
) -> None:
    with pytest.raises(mailrun.PayloadEncodeError):
        client.start(run_id, "unhosted", workflow_input)
    assert client.describe(run_id) is None


async def run_coroutine(_: StepContext) -> None:
    raise AssertionError


@pytest.mark.parametrize(
    ("handler", "message"),
    [
        (lambda context: context.step("a", None, run_coroutine), "must not be async"),
        (lambda context: context.loop("a", int, 0, lambda state: 1), "must return Loop"),
        (lambda context: context.loop("a", int, 0, lambda _: Loop.exit("1")), "state of loop"),
        (lambda context: context.set_status_value({1}), "the status value"),
        (lambda context: {1}, "the workflow result"),
        (lambda context: context.step("a", dict, lambda _: ROW), "Decimal decodes as"),
        (lambda context: context.send(context.run_id, EventKey("a", dict), ROW), "event 'a'"),
        (lambda c: c.start_child(ChildRequest("child", "w", Parcel(1)), None), "input of child"),
        (lambda context: context.set_status_value({1: 1, "1": 2}), "a key twice"),
        (lambda context: [Parcel(1)], "field /0/grams"),
    ],
)
def test_unrecordable_value_parks(
    client: Client, start_run: Runner, handler: Handler, message: str
) -> None:
    def catch_errors(context: WorkflowContext) -> object:
        try:
            return handler(context)
        except Exception:
            return "caught"

    await_state(client, start_run(catch_errors), status="parked", failure_message=f"*{message}*")


@pytest.mark.parametrize("follows_strict_worker", [False, True])
def test_history_of_the_earlier_rules_replays(
    client: Client, run_id: str, monkeypatch: pytest.MonkeyPatch, follows_strict_worker: bool
) -> None:
    def use_changed_values(context: WorkflowContext) -> list[object]:
        event = context.wait_for(EventKey("outcome", Paid | Voided))
        outcome = event.payload()
        time = context.wait_for(EventKey("time", datetime)).payload()
        context.send(context.run_id, EventKey("row", dict), ROW)
        context.start_child(ChildRequest(context.run_id + "c", "unhosted", Parcel(1)), None)
        state = context.loop("loop", dict, ROW, lambda _: Loop.exit(ROW))
        context.wait_for(SIGNAL)
        assert event.payload() == outcome
        assert context.step("read", bool, lambda _: event.payload() == outcome)
        return [type(outcome).__name__, time.hour, state]

    worker = start_uncached_run(client, run_id, use_changed_values)
    if follows_strict_worker:
        with worker:
            await_state(client, run_id, waiting_for=["outcome"])
    use_earlier_rules(monkeypatch)
    with start_uncached_run(client, run_id, use_changed_values):
        client.send(run_id, EventKey("outcome", dict), {"id": "p", "cents": "950"})
        client.send(run_id, EventKey("time", str), "2030-01-01")
        await_state(client, run_id, waiting_for=["signal"])
    monkeypatch.undo()
    with start_uncached_run(client, run_id, use_changed_values):
        client.send(run_id, SIGNAL, None)
        result = client.await_result(run_id, list, timeout=TIMEOUT)
    assert result == ["Voided", 0, {"price": 57.5}]


@pytest.mark.parametrize(
    ("reads_first", "expected"), [(False, "ChildFailedError"), (True, "PayloadDecodeError")]
)
def test_await_results_raises_alike_in_a_replay(
    client: Client, worker: Worker, run_id: str, reads_first: bool, expected: str
) -> None:
    outcomes = []

    def fail_run(_: WorkflowContext) -> None:
        raise mailrun.TerminalError

    def catch_error(call: Callable[[], object]) -> str:
        with pytest.raises((mailrun.ChildFailedError, mailrun.PayloadDecodeError)) as raised:
            call()
        return raised.typename

    def read_results(context: WorkflowContext) -> None:
        requests = [create_child(context, "a", lambda _: "1"), create_child(context, "b", fail_run)]
        children = context.start_children(requests, int)
        if reads_first:
            catch_error(children[0].await_result)
        outcomes.append(catch_error(lambda: context.await_results(children)))
        catch_error(children[0].await_result)
        context.sleep(0.001)

    with start_uncached_run(client, run_id, read_results):
        client.await_result(run_id, None, timeout=TIMEOUT)
    assert len(outcomes) > 1
    assert set(outcomes) == {expected}


def test_children_and_results_span_several_frames(
    client: Client, start_run: Runner, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("mailrun._session._MAX_RECEIVED_FRAME_BYTES", 3 << 20)
    write_message, text = mailrun._session.Session.write_message, "ж" * 300_000
    frame_lengths = []

    def measure_frame(session: object, message: object, *arguments: int) -> None:
        frame_lengths.append(len(json.dumps(message, ensure_ascii=False).encode()))
        write_message(session, message, *arguments)

    def exchange_large_values(context: WorkflowContext) -> list[object]:
        requests = [create_child(context, str(index), lambda _: text) for index in range(8)]
        requests = [ChildRequest(request.run_id, request.workflow, text) for request in requests]
        with pytest.raises(ValueError, match="label"):
            context.start_children([*requests, ChildRequest("a", "w", labels={"": ""})], str)
        with pytest.raises(ValueError, match="twice"):
            context.start_children([*requests, requests[0]], str)
        with pytest.raises(mailrun.ChildStartError) as raised:
            context.start_children([ChildRequest(context.run_id, "w"), *requests], str)
        results = context.await_results(raised.value.started_children)
        results += context.parallel([Step("a", str, lambda _, i=i: text[i:]) for i in range(8)])
        return [list(raised.value.codes_by_run_id), [len(text) - len(r) for r in results]]

    monkeypatch.setattr(mailrun._session.Session, "write_message", measure_frame)
    run_id = start_run(exchange_large_values)
    expected = [[run_id], [*itertools.repeat(0, 8), *range(8)]]
    assert client.await_result(run_id, list, timeout=TIMEOUT) == expected
    assert max(frame_lengths) < 3 << 20


def test_client_reads_binary_and_erased_values(client: Client, start_run: Runner) -> None:
    def return_no_bytes(context: WorkflowContext) -> bytes:
        context.set_status_value(b"\xff")
        return b""

    run_id = start_run(return_no_bytes)
    assert client.await_result(run_id, bytes, timeout=TIMEOUT) == b""
    assert client.describe(run_id).status_value == b"\xff"
    send_request("DELETE", mailrun._client._format_run_path(run_id) + "/data")
    assert client.describe(run_id).erased_at is not None
    with pytest.raises(mailrun.PayloadDecodeError, match="erased"):
        client.await_result(run_id, object, timeout=TIMEOUT)


def test_closed_mailbox_spans_several_frames(client: Client, run_id: str) -> None:
    def close_mailbox(context: WorkflowContext) -> list[int]:
        return [event.sequence for event in context.close_mailbox()]

    worker = start_uncached_run(client, run_id, close_mailbox)
    with ThreadPoolExecutor(32) as executor:
        list(executor.map(lambda _: client.send(run_id, SIGNAL, None), range(1001)))
    with worker:
        assert client.await_result(run_id, list, timeout=TIMEOUT) == list(range(1, 1002))


@pytest.mark.parametrize(
    "earlier_worker_progress",
    [
        "none",
        "opened the wait",
        pytest.param(
            "read the event",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="journal/python-values.md"
            ),
        ),
    ],
)
def test_deploy_that_breaks_a_union_member_parks_the_replay(
    client: Client, run_id: str, monkeypatch: pytest.MonkeyPatch, earlier_worker_progress: str
) -> None:
    @dataclass
    class PaidAsText:
        id: str
        cents: str

    outcome_types = [Paid | Voided]

    def read_outcome(context: WorkflowContext) -> str:
        outcome = context.wait_for(EventKey("outcome", outcome_types[-1])).payload()
        context.wait_for(SIGNAL)
        return type(outcome).__name__

    def send_outcome() -> None:
        client.send(run_id, EventKey("outcome", Paid), Paid("p", 950))
        await_state(client, run_id, waiting_for=["signal"])

    if earlier_worker_progress != "none":
        use_earlier_rules(monkeypatch)
        with start_uncached_run(client, run_id, read_outcome):
            await_state(client, run_id, waiting_for=["outcome"])
            if earlier_worker_progress == "read the event":
                send_outcome()
        monkeypatch.undo()
    with start_uncached_run(client, run_id, read_outcome):
        if earlier_worker_progress != "read the event":
            send_outcome()
        outcome_types.append(PaidAsText | Voided)
        client.send(run_id, SIGNAL, None)
        wait_for_match(False, lambda: client.describe(run_id).status == "running")
    assert client.describe(run_id).status == "parked"
