"""The exceptions of handlers, steps, the worker and the client."""

from mailrun._times import Duration, to_millis


class Suspension(BaseException):
    """Unwinds a handler. `except Exception` does not catch it, and no handler should."""


class TerminalError(Exception):
    """Ends a step without a retry. If it leaves the handler, the run fails."""


class RetryAfterError(Exception):
    """Fails an attempt of a step, and replaces the backoff before the next with `delay`."""

    def __init__(self, delay: Duration) -> None:
        self.delay_ms = to_millis(delay)
        super().__init__(f"retry after {self.delay_ms} ms")


class StepFailedError(TerminalError):
    """The last attempt of a step has failed with an exception named `failure_type`."""

    OUTCOME_UNKNOWN = "OutcomeUnknown"
    """The `failure_type` of an at-most-once step whose worker was lost."""

    def __init__(self, message: str, failure_type: str, failure_message: str) -> None:
        super().__init__(message)
        self.failure_type = failure_type
        self.failure_message = failure_message


class StepInterruptedError(Exception):
    """Raised by `StepContext.sleep` when the attempt is aborted or cancelled."""


class ChildFailedError(TerminalError):
    """A child has closed without a result."""

    def __init__(self, message: str, cancelled: bool) -> None:
        super().__init__(message)
        self.cancelled = cancelled


class KeyInUseError(TerminalError):
    """A claim or a subscription conflicts with another for `key`."""

    def __init__(self, message: str, key: str) -> None:
        super().__init__(message)
        self.key = key


class SendRefusedError(TerminalError):
    """The receiver has refused a handler's event, with a `code` such as `run_closed`."""

    def __init__(self, message: str, code: str) -> None:
        super().__init__(message)
        self.code = code


class RunCancelledError(Exception):
    """Delivers the run's cancellation. The handler may run steps, and should raise it again."""


class PayloadDecodeError(ValueError):
    """A payload is not a value of the requested type. The message names the field."""


class PayloadEncodeError(ValueError):
    """A value has no JSON form, or would change when decoded. The message names the field."""


class SidecarError(Exception):
    """The worker's sidecar could not be started."""


class RequestRefusedError(Exception):
    """A request of the client has changed nothing. `code` is that of the HTTP API."""

    def __init__(self, code: str, detail: str, is_retryable: bool) -> None:
        super().__init__(code, detail, is_retryable)
        self.code = code
        self.detail = detail
        self.is_retryable = is_retryable

    def __str__(self) -> str:
        return f"{self.code}: {self.detail}"


class OutcomeUnknownError(Exception):
    """A request may have taken effect, or may still. Repeat it, a send with its `reference_id`.

    Only a success settles it. The `__cause__` is the last failure, such as `event_closed`.
    """

    reference_id: str | None = None


class RunFailedError(Exception):
    """A run has closed without a result. `status` is `failed` or `cancelled`."""

    def __init__(self, run_id: str, status: str, failure_type: str, failure_message: str) -> None:
        super().__init__(run_id, status, failure_type, failure_message)
        self.run_id = run_id
        self.status = status
        self.failure_type = failure_type
        self.failure_message = failure_message

    def __str__(self) -> str:
        return f"run {self.run_id!r} is {self.status}: {self.failure_type}: {self.failure_message}"
