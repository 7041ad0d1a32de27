"""The client, and what the conformance tests do not cover of the worker, against a real node."""

import contextvars
import ctypes
import os
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from pathlib import Path
from typing import Any

import pytest
from conformance import find_child_pids, read_process_status, send_request, wait_for_match
from worker_support import (
    SIGNAL,
    TIMEOUT,
    Runner,
    await_state,
    dispatching_workflow,
    start_script,
)

import mailrun
from mailrun import Client, EventKey, StepContext, StepOptions, Worker, WorkflowContext


@dataclass(frozen=True)
class Quote:
    amount: Decimal


QUOTE = EventKey("quote/ä", Quote)


def test_requests_keys_and_search(client: Client, start_run: Runner) -> None:
    def double_quotes(context: WorkflowContext) -> Quote:
        context.claim_key(context.run_id)
        for _ in range(2):
            event = context.wait_for(QUOTE)
            event.reply(Quote(event.payload().amount * 2))
        context.set_status_value([event.key, event.reference_id])
        return context.wait_for(QUOTE).payload()

    run_id = start_run(double_quotes)
    quote = Quote(Decimal("0.1000000000000000000001"))
    first = client.request(run_id, QUOTE, quote, Quote, timeout=TIMEOUT)
    assert (first.state, first.value) == ("replied", Quote(quote.amount * 2))
    second = client.request_to_key(run_id, QUOTE, quote, Quote, timeout=TIMEOUT, reference_id="+ é")
    assert (second.send.run_id, second.send.sequence, second.value) == (run_id, 2, first.value)
    await_state(client, run_id, waiting_for=[QUOTE.name], status_value=[run_id, "+ é"])
    repeated = client.send(run_id, QUOTE, Quote(Decimal(1)), reference_id=first.send.reference_id)
    assert (repeated.outcome, repeated.conflict) == ("duplicate", True)
    assert client.start(run_id, "other") == mailrun.StartResult(is_new=False, conflict=True)
    assert client.request(run_id, SIGNAL, None, str, timeout=0).state == "pending"
    labels = {"test": run_id}
    assert [run.run_id for run in client.list_runs(labels=labels, status="running")] == [run_id]
    assert client.count_runs(labels=labels, started_after=datetime(2000, 1, 1, tzinfo=UTC)) == 1
    with pytest.raises(TimeoutError):
        client.await_result(run_id, Quote, timeout=0.01)
    assert client.send_to_key(run_id, QUOTE, quote).outcome == "accepted"
    assert client.await_result(run_id, Quote, timeout=TIMEOUT) == quote
    await_state(client, run_id, document={"deadLetterCount": 0})
    with pytest.raises(mailrun.RequestRefusedError, match="run_closed"):
        client.send(run_id, QUOTE, quote)


def test_absent_receivers(client: Client, run_id: str) -> None:
    assert client.describe(run_id) is None
    with pytest.raises(mailrun.RequestRefusedError, match="key_not_found"):
        client.send_to_key(run_id, SIGNAL, None)
    assert client.send_to_key(run_id, SIGNAL, None, buffer=True).outcome == "queued"
    assert client.send(run_id, SIGNAL, None, start_workflow="unhosted").sequence == 1
    client.terminate(run_id, "obsolete")
    with pytest.raises(mailrun.RunFailedError, match="obsolete"):
        client.await_result(run_id, None, timeout=TIMEOUT)


@pytest.mark.skipif("MAILRUN_TOKEN_FILE" not in os.environ, reason="the node has no tokens")
def test_wrong_credentials(cluster: None, monkeypatch: pytest.MonkeyPatch) -> None:
    with pytest.raises(mailrun.RequestRefusedError, match="unauthenticated"):
        Client(access_token="wrong").describe("run")
    monkeypatch.delenv("MAILRUN_CA_FILE")
    with pytest.raises(mailrun.RequestRefusedError, match="CERTIFICATE_VERIFY_FAILED"):
        Client().describe("run")


def test_cancellation_and_deadlines(client: Client, start_run: Runner) -> None:
    observations = []

    def await_cancellation(context: WorkflowContext) -> None:
        context.retire_version("change", 1)
        context.close_event_at(QUOTE, context.started_at)
        context.sleep_until(context.started_at + timedelta(milliseconds=1))
        try:
            context.wait_for(SIGNAL, deadline=context.started_at + timedelta(days=1))
        except mailrun.RunCancelledError:
            observations.append(context.is_cancellation_requested())
            raise

    run_id = start_run(await_cancellation)
    await_state(client, run_id, waiting_for=["signal"])
    with pytest.raises(mailrun.RequestRefusedError, match="event_closed"):
        client.send(run_id, QUOTE, Quote(Decimal(1)))
    client.cancel(run_id)
    await_state(client, run_id, status="cancelled")
    assert set(observations) == {True}


def test_bytes_of_the_maximum_size(client: Client, start_run: Runner) -> None:
    image, data = EventKey("image", bytes), os.urandom(2**20)

    def copy_image(context: WorkflowContext) -> bytes:
        event = context.wait_for(image)
        return context.step("copy", bytes, lambda _: event.payload())

    run_id = start_run(copy_image)
    client.send(run_id, image, data)
    assert client.await_result(run_id, bytes, timeout=TIMEOUT) == data


@pytest.mark.parametrize("size", [2**20, 2**26])
def test_oversized_result_ends_the_step(client: Client, start_run: Runner, size: int) -> None:
    run_id = start_run(lambda context: context.step("large", str, lambda _: "x" * size))
    await_state(client, run_id, status="failed", failure_message="*bytes*")


def test_failure_has_pythons_type_and_traceback(client: Client, start_run: Runner) -> None:
    def divide(_: StepContext) -> float:
        return 1 / 0

    options = StepOptions(max_attempts=1)
    await_state(
        client,
        start_run(lambda context: context.step("divide", float, divide, options)),
        failure_type="mailrun.StepFailedError",
        failure_message="*failed with ZeroDivisionError: division by zero*",
        document={"failure": {"stackTrace": "*test_worker.py*"}},
    )


def test_context_belongs_to_the_handler(client: Client, start_run: Runner) -> None:
    def misuse_context(context: WorkflowContext) -> list[str]:
        def read_time(_: object = None) -> str:
            with pytest.raises(RuntimeError) as raised:
                context.current_time()
            return str(raised.value)

        with ThreadPoolExecutor() as executor:
            return [context.step("a", str, read_time), executor.submit(read_time).result()]

    messages = client.await_result(start_run(misuse_context), list[str], timeout=TIMEOUT)
    assert messages == ["WorkflowContext cannot be used inside a step or on another thread"] * 2


def test_replay_is_silent_and_shares_no_context_variable(
    client: Client, start_run: Runner, caplog: pytest.LogCaptureFixture
) -> None:
    variable = contextvars.ContextVar("variable", default=0)

    def log_between_sleeps(context: WorkflowContext) -> int:
        variable.set(variable.get() + 1)
        for index in range(3):
            context.logger.warning("before sleep %d", index)
            context.sleep(0.001)
        return variable.get()

    assert client.await_result(start_run(log_between_sleeps), int, timeout=TIMEOUT) == 1
    assert caplog.messages == ["before sleep 0", "before sleep 1", "before sleep 2"]


def test_sequential_steps_do_not_replay_each_other(client: Client, start_run: Runner) -> None:
    executions = []

    def run_steps(context: WorkflowContext) -> None:
        executions.append(context)
        for _ in range(50):
            context.step("a", None, lambda _: None)

    client.await_result(start_run(run_steps), None, timeout=TIMEOUT)
    assert len(executions) < 5


def test_cached_handler_keeps_its_thread(client: Client, start_run: Runner) -> None:
    def sum_payloads(context: WorkflowContext) -> int:
        return sum(context.wait_for(EventKey("n", int)).payload() for _ in range(100))

    run_id = start_run(sum_payloads)
    for number in range(100):
        client.send(run_id, EventKey("n", int), number)
    assert client.await_result(run_id, int, timeout=TIMEOUT) == 4950


def test_step_that_holds_the_interpreter_lock_keeps_its_task(
    client: Client, start_run: Runner
) -> None:
    attempts = []

    def block_interpreter(step: StepContext) -> None:
        attempts.append(step.attempt)
        # Calls through PyDLL do not release the lock.
        ctypes.PyDLL(None).sleep(4)

    run_id = start_run(lambda context: context.step("block", None, block_interpreter))
    client.await_result(run_id, None, timeout=TIMEOUT)
    assert attempts == [1]


def test_failure_of_the_library_is_not_recorded(
    client: Client, start_run: Runner, monkeypatch: pytest.MonkeyPatch
) -> None:
    def fail_once(_: BaseException) -> None:
        monkeypatch.undo()
        raise RecursionError

    def execute_attempt(step: StepContext) -> int:
        if mailrun._session.format_failure is fail_once:
            raise OSError
        return step.attempt

    def catch_errors(context: WorkflowContext) -> object:
        try:
            return context.step("a", int, execute_attempt)
        except RecursionError:
            return 0

    monkeypatch.setattr("mailrun._session.format_failure", fail_once)
    assert client.await_result(start_run(catch_errors), int, timeout=TIMEOUT) == 1


def test_sidecar_exits_although_a_forked_child_has_its_pipe(cluster: None, tmp_path: Path) -> None:
    source = """
import os, sys, mailrun
worker = mailrun.Worker([mailrun.WorkflowDefinition(sys.argv[1], None, print)]).start()
if os.fork() == 0:
    print(os.getpid(), flush=True)
sys.stdin.read()
"""
    with start_script(tmp_path, source) as host:
        assert host.stdout is not None
        forked_pid = int(host.stdout.readline())
        (sidecar_pid,) = set(find_child_pids(host.pid)) - {forked_pid}
        host.kill()
        wait_for_match("Z", lambda: read_process_status(sidecar_pid)[0])


def test_stopped_host_records_no_timeout(client: Client, tmp_path: Path) -> None:
    source = """
import os, signal, sys, mailrun
def stop_process(step):
    if not os.path.exists(__file__ + ".stopped"):
        open(__file__ + ".stopped", "w").close()
        print(flush=True)
        signal.raise_signal(signal.SIGSTOP)
    return step.attempt
options = mailrun.StepOptions(attempt_timeout=1.2)
def handler(context, _):
    # After a few entries, the sidecar commits a backoff without waiting for the handler to unwind.
    for _ in range(4):
        context.current_time()
    return context.step("a", int, stop_process, options)
with mailrun.Worker([mailrun.WorkflowDefinition(sys.argv[1], None, handler)]):
    sys.stdin.read()
"""
    with start_script(tmp_path, source) as host:
        try:
            name = host.args[-1]
            client.start(name, name)
            host.stdout.readline()
            (sidecar_pid,) = find_child_pids(host.pid)
            wait_for_match("Z", lambda: read_process_status(sidecar_pid)[0])
            entries = send_request("GET", f"/v1/runs/{name}/history")["entries"]
            assert [entry["type"] for entry in entries] == ["marker"] * 4
        finally:
            host.send_signal(signal.SIGCONT)
        client.await_result(name, int, timeout=TIMEOUT)


def test_closing_interrupts_a_step_without_failing_it(client: Client, run_id: str) -> None:
    started = threading.Event()

    def sleep_long(step: StepContext) -> None:
        started.set()
        step.sleep(3600)

    def run_step(context: WorkflowContext, _: None) -> None:
        context.step("sleep", None, sleep_long, StepOptions(max_attempts=1))

    client.start(run_id, run_id)
    with Worker([mailrun.WorkflowDefinition(run_id, None, run_step)], shutdown_timeout=0):
        assert started.wait(TIMEOUT)
    await_state(client, run_id, status="running", document={"historyLength": 0})


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ({"launcher": "/absent/mailrun"}, "set MAILRUN_HOME"),
        ({"launcher": "false"}, "exited with status 1"),
        ({"launcher": "echo"}, "sidecar\\\\n' instead of a frame"),
        ({"max_concurrent_tasks": 0}, "maxConcurrentTasks must be at least 1"),
    ],
)
def test_start_reports_the_cause(cluster: None, settings: dict[str, Any], message: str) -> None:
    with pytest.raises(mailrun.SidecarError, match=message):
        Worker([dispatching_workflow], **settings).start()


def test_async_handler_is_refused() -> None:
    async def handle(context: WorkflowContext, _: None) -> None:
        raise AssertionError

    with pytest.raises(TypeError, match="must not be async"):
        mailrun.workflow("async")(handle)


def test_build_id_follows_the_code_but_not_its_directory(tmp_path: Path) -> None:
    def compute_build_id(directory: Path, helper_source: str) -> bytes:
        directory.mkdir()
        (directory / "helper.py").write_text(helper_source)
        (directory / "main.py").write_text(
            "import helper, mailrun._build_id as b; print(b.compute_build_id([lambda: 0]))"
        )
        return subprocess.check_output([sys.executable, directory / "main.py"])

    build_id = compute_build_id(tmp_path / "a", "LIMIT = 1")
    assert compute_build_id(tmp_path / "b", "LIMIT = 1") == build_id
    assert compute_build_id(tmp_path / "c", "LIMIT = 2") != build_id
