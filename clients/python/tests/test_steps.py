"""The exceptions, threads and processes of steps."""

import asyncio
import contextvars
import decimal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import pytest
from conformance import send_request
from worker_support import TIMEOUT, Runner, await_state, start_script

import mailrun
from mailrun import Client, EventKey, Step, StepContext, StepOptions, TerminalError, WorkflowContext
from mailrun._outcomes import Message, format_failure
from mailrun._session import Session


@dataclass(frozen=True)
class DeclinedError(TerminalError):
    code: int


@dataclass
class ThrottledError(mailrun.RetryAfterError):
    code: int


class UnreadableError(Exception):
    def __getattr__(self, name: str) -> object:
        raise KeyError(name)

    def __str__(self) -> str:
        raise SystemExit


def create_script_error(name: str) -> Exception:
    return type(name, (Exception,), {"__module__": "__main__"})()


@pytest.mark.parametrize(
    ("error", "failure_type", "attempts"),
    [
        (DeclinedError(1), "test_steps.DeclinedError", [1]),
        (ThrottledError(1), "test_steps.ThrottledError", [1, 2]),
        (UnreadableError(), "test_steps.UnreadableError", [1, 2]),
        (asyncio.CancelledError(), "asyncio.exceptions.CancelledError", [1, 2]),
        (ExceptionGroup("", [ExceptionGroup("", [TerminalError()])]), "mailrun.TerminalError", [1]),
        (ExceptionGroup("", [OSError(), TerminalError()]), "mailrun.TerminalError", [1]),
        (ExceptionGroup("", [OSError("\ud800")]), "OSError", [1, 2]),
        (create_script_error("Cancelled"), "Cancelled", [1, 2]),
        (create_script_error("OutcomeUnknown"), "__main__.OutcomeUnknown", [1, 2]),
    ],
    ids=lambda value: value if type(value) is str else "",
)
def test_exception_ends_its_step(
    client: Client, start_run: Runner, error: BaseException, failure_type: str, attempts: list[int]
) -> None:
    actual_attempts = []

    def raise_error(step: StepContext) -> None:
        actual_attempts.append(step.attempt)
        if len(actual_attempts) <= len(attempts):
            raise error

    def catch_failure(context: WorkflowContext) -> str | None:
        try:
            options = StepOptions(max_attempts=2, initial_backoff=0.001)
            return context.step("a", None, raise_error, options)
        except mailrun.StepFailedError as failure:
            return failure.failure_type

    assert client.await_result(start_run(catch_failure), object, timeout=TIMEOUT) == failure_type
    assert actual_attempts == attempts


def test_frozen_exception_passes_a_scope_and_the_handler(client: Client, start_run: Runner) -> None:
    def raise_error() -> None:
        raise DeclinedError(1)

    run_id = start_run(lambda context: context.scope("a", None, raise_error))
    with pytest.raises(mailrun.RunFailedError, match="DeclinedError"):
        client.await_result(run_id, None, timeout=TIMEOUT)


def test_group_takes_its_longest_delay() -> None:
    errors = [OSError(), mailrun.RetryAfterError(1), mailrun.RetryAfterError(2), ThrottledError(1)]
    failure = format_failure(ExceptionGroup("", errors))
    assert (failure["kind"], failure["delayMs"]) == ("retryAfter", 2000)


def test_each_attempt_has_a_copy_of_the_context_variables(
    client: Client, start_run: Runner
) -> None:
    tenant = contextvars.ContextVar("tenant", default="shared")

    def read_and_change_variables(_: object) -> list[object]:
        values = [tenant.get(), decimal.getcontext().prec]
        tenant.set("changed")
        decimal.getcontext().prec = 9
        return values

    def run_steps(context: WorkflowContext) -> list[object]:
        tenant.set("eu")
        decimal.getcontext().prec = 5
        return [
            context.step("a", list, read_and_change_variables),
            context.step("b", list, read_and_change_variables, StepOptions(attempt_timeout=90)),
            *context.parallel([Step("c", list, read_and_change_variables)] * 2),
            read_and_change_variables(None),
        ]

    assert client.await_result(start_run(run_steps), list, timeout=TIMEOUT) == [["eu", 5]] * 5


def test_attempt_timeout_excludes_the_time_until_the_host_handles_the_invocation(
    client: Client, start_run: Runner, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The invocation is delayed, as it is while another step holds the interpreter's lock."""
    dispatch_message, run_closed = Session.dispatch_message, threading.Event()

    def dispatch_after_delay(session: Session, message: Message) -> None:
        # The whole delay elapses only if the sidecar waits for the host.
        run_closed.wait(2)
        dispatch_message(session, message)

    def delay_steps(session: Session, message: Message) -> None:
        if message["type"] == "step":
            threading.Thread(target=dispatch_after_delay, args=(session, message)).start()
        else:
            dispatch_message(session, message)

    monkeypatch.setattr(Session, "dispatch_message", delay_steps)
    options = StepOptions(max_attempts=1, attempt_timeout=1)
    run_id = start_run(lambda context: context.step("a", int, lambda step: step.attempt, options))
    try:
        assert client.await_result(run_id, int, timeout=TIMEOUT) == 1
    finally:
        run_closed.set()


def test_attempt_whose_permit_expires_before_its_start_requests_another(
    client: Client, start_run: Runner, monkeypatch: pytest.MonkeyPatch
) -> None:
    dispatch_message, permit_expiries, attempts = Session.dispatch_message, [], []

    def delay_first_step(session: Session, message: Message) -> None:
        if message["type"] == "step":
            permit_expiries.append(message["permitExpiryNanos"])
            while time.monotonic_ns() <= permit_expiries[0]:
                time.sleep(0.01)
        dispatch_message(session, message)

    def record_attempt(step: StepContext) -> None:
        attempts.append((step.attempt, len(permit_expiries) > 1))

    monkeypatch.setattr(Session, "dispatch_message", delay_first_step)
    options = StepOptions(max_attempts=1, rate_limit=mailrun.RateLimit("expiring", 10))
    run_id = start_run(lambda context: context.step("a", None, record_attempt, options))
    client.await_result(run_id, None, timeout=TIMEOUT)
    assert attempts == [(1, True)]


def test_worker_takes_no_task_while_a_step_holds_the_interpreter_lock(
    client: Client, tmp_path: Path
) -> None:
    source = """
import ctypes, os, sys, mailrun
def hold_lock(_):
    library = ctypes.PyDLL(None)
    library.write(1, b"holding\\n", 8)
    library.getchar()
def handler(context, holds_lock):
    if holds_lock:
        context.step("a", None, hold_lock)
    return os.getpid()
mailrun.Worker([mailrun.WorkflowDefinition(sys.argv[1], bool, handler)]).run()
"""
    with start_script(tmp_path, source) as host:
        try:
            name = host.args[-1]
            client.start(name, name, True)
            assert host.stdin
            assert host.stdout
            assert host.stdout.readline() == "holding\n"
            run_ids = [f"{name}-{index}" for index in range(10)]
            for run_id in run_ids:
                client.start(run_id, name, False)
            with mailrun.Worker([mailrun.WorkflowDefinition(name, bool, lambda *_: 0)]):
                for run_id in run_ids:
                    assert client.await_result(run_id, int, timeout=TIMEOUT) == 0
                assert client.describe(name).status == "running"
            host.stdin.write("\n")
            host.stdin.flush()
            assert client.await_result(name, int, timeout=TIMEOUT) == host.pid
        finally:
            host.kill()


def test_thread_local_value_ends_with_its_execution(client: Client, start_run: Runner) -> None:
    local, inherited_values = threading.local(), []

    def set_value(context: WorkflowContext) -> None:
        inherited_values.append(getattr(local, "tenant", None))
        local.tenant = "eu"
        for _ in range(2):
            context.sleep(0.001)

    client.await_result(start_run(set_value), None, timeout=TIMEOUT)
    assert len(inherited_values) > 1
    assert set(inherited_values) == {None}


def test_threads_of_a_step_read_a_payload(client: Client, start_run: Runner) -> None:
    number = EventKey("number", int)

    def sum_on_threads(context: WorkflowContext) -> list[int]:
        event = context.wait_for(number)

        def read_payloads(_: StepContext) -> int:
            with ThreadPoolExecutor(4) as executor:
                return sum(executor.map(lambda _: event.payload(), range(20)))

        step = Step("a", int, read_payloads, StepOptions(max_attempts=1))
        return context.parallel([step]) + context.parallel([step] * 2)

    run_id = start_run(sum_on_threads)
    client.send(run_id, number, 2)
    assert client.await_result(run_id, list, timeout=TIMEOUT) == [40] * 3


def test_logger_keeps_extra_fields(
    client: Client, start_run: Runner, caplog: pytest.LogCaptureFixture
) -> None:
    run_id = start_run(lambda context: context.logger.warning("a", extra={"customer": "c-17"}))
    client.await_result(run_id, None, timeout=TIMEOUT)
    assert [(record.run_id, record.customer) for record in caplog.records] == [(run_id, "c-17")]


def test_sigterm_kills_a_forked_child(client: Client, tmp_path: Path) -> None:
    source = """
import multiprocessing, sys, time, mailrun
def terminate_child(_):
    child = multiprocessing.get_context("fork").Process(target=time.sleep, args=(30,))
    child.start()
    child.terminate()
    child.join()
    return child.exitcode
def handler(context, _):
    return context.step("a", int, terminate_child)
mailrun.Worker([mailrun.WorkflowDefinition(sys.argv[1], None, handler)]).run()
"""
    with start_script(tmp_path, source) as host:
        try:
            name = host.args[-1]
            client.start(name, name)
            assert client.await_result(name, int, timeout=TIMEOUT) == -15
        finally:
            host.terminate()
    assert host.returncode == 0


def test_exit_of_the_process_is_no_failure_of_a_step(client: Client, tmp_path: Path) -> None:
    source = """
import atexit, sys, threading, mailrun
started, exiting = threading.Event(), threading.Event()
def use_closed_pool(_):
    started.set()
    exiting.wait()
    raise OSError("the pool is closed")
def handler(context, _):
    context.step("a", None, use_closed_pool, mailrun.StepOptions(max_attempts=1))
worker = mailrun.Worker([mailrun.WorkflowDefinition(sys.argv[1], None, handler)]).start()
atexit.register(worker.close)
atexit.register(exiting.set)
started.wait()
"""
    with start_script(tmp_path, source) as host:
        name = host.args[-1]
        client.start(name, name)
        assert host.wait(TIMEOUT) == 0
    run = send_request("GET", f"/v1/runs/{name}")
    assert (run["status"], run["historyLength"]) == ("running", 0)


def test_stopped_executor_uses_no_attempt(monkeypatch: pytest.MonkeyPatch) -> None:
    error = TerminalError()
    error.__cause__ = RuntimeError("cannot schedule new futures after interpreter shutdown")
    assert format_failure(error)["kind"] == "terminal"
    monkeypatch.setattr("mailrun._outcomes.is_interpreter_stopping", lambda: True)
    assert format_failure(error)["kind"] == "fatal"
    assert format_failure(RuntimeError())["kind"] == "exception"


def test_fatal_error_keeps_the_result_of_a_parallel_step(client: Client, start_run: Runner) -> None:
    executions = []

    def exit_once(step: StepContext) -> int:
        executions.append(step.step_name)
        if step.step_name == "b" and executions.count("b") == 1:
            raise SystemExit
        return step.attempt

    run_id = start_run(lambda context: context.parallel([Step(n, int, exit_once) for n in "ab"]))
    assert client.await_result(run_id, list, timeout=TIMEOUT) == [1, 1]
    assert sorted(executions) == ["a", "b", "b"]


def test_event_that_a_retried_step_cannot_decode_is_a_dead_letter(
    client: Client, start_run: Runner
) -> None:
    def read_once(context: WorkflowContext) -> object:
        event, options = context.wait_for(EventKey("n", int)), StepOptions(initial_backoff=0.001)
        return context.step("a", None, lambda step: step.attempt > 1 or event.payload(), options)

    run_id = start_run(read_once)
    client.send(run_id, EventKey("n", str), "1")
    await_state(client, run_id, status="completed", document={"deadLetterCount": 1})
