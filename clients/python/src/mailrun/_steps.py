"""Steps, their options and their context."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import Any, Generic, TypeVar

from mailrun._errors import StepInterruptedError
from mailrun._outcomes import Message
from mailrun._session import StepSignals
from mailrun._times import Duration, to_millis, to_seconds

T = TypeVar("T")


@dataclass(frozen=True)
class RateLimit:
    """Limits the attempts a second of all steps in the cluster whose limit has this name."""

    name: str
    per_second: float


@dataclass(frozen=True)
class ConcurrencyLimit:
    """Limits the running attempts of all steps in the cluster whose limit has this name."""

    name: str
    count: int


@dataclass(frozen=True, kw_only=True)
class StepOptions:
    """By default a step is retried indefinitely, with a backoff from 1 second to 10 minutes."""

    max_attempts: int | None = None
    initial_backoff: Duration | None = None
    max_backoff: Duration | None = None
    attempt_timeout: Duration | None = None
    cancellable: bool = False
    at_most_once: bool = False
    rate_limit: RateLimit | None = None
    concurrency_limit: ConcurrencyLimit | None = None


@dataclass(frozen=True)
class StepContext:
    """One attempt of a step. Any thread may use it."""

    run_id: str
    step_name: str
    idempotency_key: str
    """The same for all attempts of this step, and different for every other step."""
    attempt: int
    """Counts from 1."""
    headers: Mapping[str, str]
    _signals: StepSignals = field(repr=False)

    def is_cancellation_requested(self) -> bool:
        return self._signals.is_cancellation_requested

    def is_aborted(self) -> bool:
        """Returns whether the result will be dropped, as after a timeout or a lost task."""
        return self._signals.is_aborted

    def sleep(self, duration: Duration) -> None:
        """Blocks, but raises `StepInterruptedError` once the attempt is aborted or cancelled."""
        if self._signals.interrupt.wait(to_seconds(duration)):
            raise StepInterruptedError(f"step {self.step_name!r} was interrupted")


@dataclass(frozen=True)
class Step(Generic[T]):
    """One of the steps of `WorkflowContext.parallel`."""

    name: str
    result_type: type[T] | Any
    function: Callable[[StepContext], T]
    options: StepOptions | None = None


def format_options(options: StepOptions | None) -> Message:
    if options is None:
        return {}
    durations = {
        "initialBackoffMs": options.initial_backoff,
        "maxBackoffMs": options.max_backoff,
        "attemptTimeoutMs": options.attempt_timeout,
    }
    rate, concurrency = options.rate_limit, options.concurrency_limit
    return {
        **{name: to_millis(value) for name, value in durations.items() if value is not None},
        "maxAttempts": options.max_attempts,
        "cancellable": options.cancellable,
        "atMostOnce": options.at_most_once,
        "rateLimit": rate and {"name": rate.name, "perSecond": rate.per_second},
        "concurrencyLimit": concurrency and {"name": concurrency.name, "count": concurrency.count},
    }
