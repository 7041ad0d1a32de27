"""The host of the conformance tests, as clients/sidecar/conformance/README.md specifies it."""

import contextlib
import json
import os
from pathlib import Path
from typing import Any

import mailrun
from mailrun import ChildRequest, EventKey, Loop, Step, StepContext, StepOptions, WorkflowContext

DIRECTORY = Path(os.environ["CONFORMANCE_DIRECTORY"])
VERSION = int(os.environ["CONFORMANCE_VERSION"])
ERROR_KINDS: dict[type[BaseException], str] = {
    mailrun.StepFailedError: "stepFailed",
    mailrun.ChildFailedError: "childFailed",
    mailrun.ChildStartError: "childStart",
    mailrun.KeyInUseError: "keyInUse",
    mailrun.SendRefusedError: "sendRefused",
    mailrun.TerminalError: "terminal",
    mailrun.RunCancelledError: "cancelled",
    mailrun.PayloadDecodeError: "decode",
    ValueError: "invalidArgument",
}

Operation = dict[str, Any]


@mailrun.workflow(os.environ["CONFORMANCE_WORKFLOW"])
def conformance(context: WorkflowContext, operations: list[Operation]) -> list[Any]:
    return perform_all(context, operations)


def perform_all(context: WorkflowContext, operations: list[Operation]) -> list[Any]:
    return [perform_operation(context, operation) for operation in operations]


def perform_operation(context: WorkflowContext, operation: Operation) -> Any:
    name, key, value = operation.get("name", ""), operation.get("key", ""), operation.get("value")

    def perform_body() -> list[Any]:
        return perform_all(context, operation["body"])

    def run_iteration(count: int) -> Loop[int]:
        perform_body()
        return Loop(count + 1, count + 1 == operation["count"])

    match operation["op"]:
        case "wait":
            return await_payload(context, operation)
        case "waitBatch":
            keys = [EventKey(event_name, int) for event_name in operation["names"]]
            return [e.payload() for e in context.wait_for_batch(keys, operation["maxEvents"])]
        case "closeMailbox":
            return [event.payload() for event in context.close_mailbox(EventKey(name, int))]
        case "sleep":
            context.sleep(operation["ms"] / 1000)
        case "step":
            step = create_step(operation)
            return context.step(step.name, step.result_type, step.function, step.options)
        case "parallel":
            return context.parallel([create_step(step) for step in operation["steps"]])
        case "loop":
            return context.loop(name, int, 0, run_iteration)
        case "scope":
            return context.scope(name, list[Any], perform_body)
        case "shield":
            return context.shield(perform_body)
        case "try":
            caught_type = BaseException if operation.get("catchAll") else Exception
            try:
                return perform_body()
            except caught_type as error:
                return ERROR_KINDS.get(type(error), "exception")
            finally:
                perform_all(context, operation.get("finally", []))
        case "catchForever":
            while True:
                with contextlib.suppress(BaseException):
                    perform_body()
        case "throw":
            raise create_error(operation["kind"], operation["message"])
        case "since":
            if operation["version"] <= VERSION:
                perform_body()
        case "ifVersion":
            if context.get_version(operation["changeId"], 1):
                perform_body()
        case "children":
            return run_children(context, operation)
        case "send":
            return context.send(operation["runId"], EventKey(name, int), operation["payload"])
        case "sendToKey":
            context.send_to_key(key, EventKey(name, int), operation["payload"])
        case "claimKey":
            context.claim_key(key)
        case "subscribe":
            context.subscribe(key)
        case "releaseKey":
            context.release_key(key)
        case "setLabel":
            context.set_label(name, operation["value"])
        case "removeLabel":
            context.remove_label(name)
        case "setStatusValue":
            context.set_status_value(value)
        case "continueAsNew":
            context.continue_as_new(value)
        case "recordValues":
            text = f"{context.current_time()} {context.random_uuid()}"
            return context.step("echo", str, lambda _: text) == text
        case unknown:
            raise mailrun.TerminalError(f"unknown operation {unknown}")
    return None


def select_type(operation: Operation) -> type[Any]:
    return str if operation.get("retyped") and VERSION >= 2 else int


def get_seconds(operation: Operation, field: str) -> float | None:
    return operation[field] / 1000 if field in operation else None


def create_error(kind: str, message: str) -> BaseException:
    if kind == "retryAfter":
        return mailrun.RetryAfterError(0.001)
    return {"terminal": mailrun.TerminalError, "fatal": MemoryError}.get(kind, OSError)(message)


def await_payload(context: WorkflowContext, operation: Operation) -> Any:
    event = context.wait_for(
        EventKey(operation["name"], select_type(operation)),
        timeout=get_seconds(operation, "timeoutMs"),
        close_on_timeout=operation.get("closeOnTimeout", False),
    )
    if event is None:
        return None
    if "reply" in operation:
        event.reply(operation["reply"])
    if operation.get("decodeInStep"):
        options = StepOptions(max_attempts=1, attempt_timeout=600)
        return context.step("decode", int, lambda _: event.payload(), options)
    return event.payload()


def run_children(context: WorkflowContext, operation: Operation) -> Any:
    requests = [
        ChildRequest(child["runId"], context.workflow, child["input"])
        for child in operation["children"]
    ]
    children = context.start_children(requests, list[Any])
    for child in children if operation.get("cancel") else []:
        child.cancel()
    if "timeoutMs" not in operation:
        return context.await_results(children)
    outcome = context.wait_for(children[0].outcome_key, timeout=operation["timeoutMs"] / 1000)
    return outcome and outcome.payload()


def create_step(operation: Operation) -> Step[Any]:
    def execute_attempt(step: StepContext) -> Any:
        print("attempt of", step.step_name, flush=True)
        log_attempt(step)
        try:
            release_file = DIRECTORY / f"{step.run_id}.{step.step_name}"
            while operation.get("block") and not release_file.exists():
                step.sleep(0.01)
        except mailrun.StepInterruptedError:
            log_attempt(step, interrupted=True)
            raise
        failures = operation.get("failures", [])
        if step.attempt <= len(failures):
            raise create_error(failures[step.attempt - 1], "failed")
        return operation["result"]

    rate, concurrency = operation.get("rateLimit"), operation.get("concurrencyLimit")
    options = StepOptions(
        max_attempts=operation.get("maxAttempts"),
        initial_backoff=get_seconds(operation, "initialBackoffMs"),
        max_backoff=get_seconds(operation, "maxBackoffMs"),
        attempt_timeout=get_seconds(operation, "attemptTimeoutMs"),
        cancellable=operation.get("cancellable", False),
        at_most_once=operation.get("atMostOnce", False),
        rate_limit=rate and mailrun.RateLimit(rate["name"], rate["perSecond"]),
        concurrency_limit=concurrency and mailrun.ConcurrencyLimit(**concurrency),
    )
    return Step(operation["name"], select_type(operation), execute_attempt, options)


def log_attempt(step: StepContext, **fields: object) -> None:
    line = {
        "runId": step.run_id,
        "name": step.step_name,
        "key": step.idempotency_key,
        "attempt": step.attempt,
        "host": os.environ["CONFORMANCE_HOST"],
        **fields,
    }
    with (DIRECTORY / "attempts.jsonl").open("a") as file:
        file.write(json.dumps(line) + "\n")


if __name__ == "__main__":
    mailrun.Worker([conformance], build_id=f"build-{VERSION}", max_cached_handlers=0).run()
