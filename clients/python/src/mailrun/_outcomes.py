"""Describes the exception of a handler, body or step to the sidecar."""

import traceback
from collections.abc import Callable
from typing import Any

from mailrun._errors import (
    RetryAfterError,
    RunCancelledError,
    StepFailedError,
    Suspension,
    TerminalError,
)
from mailrun._shutdown import is_interpreter_stopping

Message = dict[str, Any]

# A node keeps 4,096 characters of a stack trace, and Python's ends with the cause.
_MAX_TEXT_LENGTH = 4000


class IncompatibleValueError(BaseException):
    """A recorded value does not fit its type. The run parks, whatever the handler catches."""


# In order of precedence within an exception group. Any other type has the kind "exception".
_TYPES_BY_KIND: dict[str, tuple[type[BaseException], ...]] = {
    "incompatibleValue": (IncompatibleValueError,),
    # As Java's errors do, they fail the task and count as no attempt of a step.
    "fatal": (Suspension, MemoryError, RecursionError, SystemExit, KeyboardInterrupt),
    "terminal": (TerminalError,),
    "cancelled": (RunCancelledError,),
    "retryAfter": (RetryAfterError,),
}


def format_failure(error: BaseException) -> Message:
    """Returns the `throw` message for `error`, whose own methods and attributes may fail."""
    if issubclass(type(error), Suspension):
        return {"type": "throw", "kind": "fatal", "failureType": "Suspension", "message": ""}
    leaves = _list_leaves(error)
    kind, causes = _select_causes(leaves)
    delay_ms = None
    if kind == "retryAfter":
        delay_ms = max((d for d in map(_get_delay, causes) if d is not None), default=None)
        kind = "exception" if delay_ms is None else kind
    if is_interpreter_stopping() and any(map(_results_from_shutdown, leaves)):
        kind = "fatal"
    stack_trace = _read_text(lambda: "".join(traceback.format_exception(error)))
    return {
        "type": "throw",
        "kind": kind,
        "failureType": _read_text(lambda: _format_type(type(causes[0])))[:_MAX_TEXT_LENGTH],
        "message": _read_text(lambda: str(causes[0]))[:_MAX_TEXT_LENGTH],
        "stackTrace": stack_trace[-_MAX_TEXT_LENGTH:],
        "delayMs": delay_ms,
    }


def _list_leaves(error: BaseException) -> list[BaseException]:
    """Replaces each exception group, as from an `asyncio.TaskGroup`, by its members."""
    leaves = []
    pending: list[Any] = [error]
    while pending:
        member = pending.pop()
        if issubclass(type(member), BaseExceptionGroup):
            pending += reversed(vars(BaseExceptionGroup)["exceptions"].__get__(member))
        else:
            leaves.append(member)
    return leaves


def _select_causes(leaves: list[BaseException]) -> tuple[str, list[BaseException]]:
    for kind, error_types in _TYPES_BY_KIND.items():
        if causes := [leaf for leaf in leaves if issubclass(type(leaf), error_types)]:
            return kind, causes
    return "exception", leaves


def _get_delay(error: Any) -> int | None:
    """A subclass, such as a dataclass, may not have called the constructor that sets the delay."""
    try:
        return max(0, min(int(error.delay_ms), 2**63 - 1))
    except BaseException:
        return None


def _results_from_shutdown(error: BaseException | None) -> bool:
    """Threads and executors report the interpreter's shutdown only in a RuntimeError's text."""
    visited_ids = set()
    while error is not None and id(error) not in visited_ids:
        visited_ids.add(id(error))
        if type(error) is RuntimeError and _read_text(error.__str__).endswith(" shutdown"):
            return True
        error = error.__cause__ if error.__cause__ is not None else error.__context__
    return False


def _read_text(source: Callable[[], str]) -> str:
    try:
        return str.__str__(source())
    except BaseException as failure:
        return f"(formatting the exception raised {type(failure).__name__})"


def _format_type(error_type: type) -> str:
    module, name = error_type.__module__, error_type.__qualname__
    # A handler recognizes a lost at-most-once step by that name.
    if module in ("builtins", "__main__") and name != StepFailedError.OUTCOME_UNKNOWN:
        return name
    return f"{'mailrun' if module.startswith('mailrun._') else module}.{name}"
