"""Describes the exception of a handler, body or step to the sidecar."""

import traceback
from typing import Any

from mailrun._errors import RetryAfterError, RunCancelledError, Suspension, TerminalError

Message = dict[str, Any]

# A node keeps 4,096 characters of a stack trace, and Python's ends with the cause.
_MAX_TEXT_LENGTH = 4000


class IncompatibleValueError(BaseException):
    """A recorded value does not fit its type. The run parks, whatever the handler catches."""


def format_failure(error: BaseException) -> Message:
    """Returns the `throw` message for `error`."""
    if isinstance(error, Suspension):
        return {"type": "throw", "kind": "fatal", "failureType": "Suspension", "message": ""}
    try:
        text = str(error)
    except Exception as failure:
        text = f"(formatting the exception raised {type(failure).__name__})"
    return {
        "type": "throw",
        "kind": _select_kind(error),
        "failureType": _format_type(type(error)),
        "message": text[:_MAX_TEXT_LENGTH],
        "stackTrace": "".join(traceback.format_exception(error))[-_MAX_TEXT_LENGTH:],
        "delayMs": error.delay_ms if isinstance(error, RetryAfterError) else None,
    }


def _select_kind(error: BaseException) -> str:
    match error:
        case IncompatibleValueError():
            return "incompatibleValue"
        case TerminalError():
            return "terminal"
        case RunCancelledError():
            return "cancelled"
        case RetryAfterError():
            return "retryAfter"
        case MemoryError() | RecursionError():
            # As Java's errors do, they fail the task and count as no attempt of a step.
            return "fatal"
        case Exception():
            return "exception"
    return "fatal"


def _format_type(error_type: type) -> str:
    module = error_type.__module__
    if module in ("builtins", "__main__"):
        return error_type.__qualname__
    return f"{'mailrun' if module.startswith('mailrun._') else module}.{error_type.__qualname__}"
