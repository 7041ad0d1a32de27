"""The client and worker of Mailrun, a durable workflow engine."""

from mailrun._client import Client, Reply, RunInfo, RunSummary, SendResult, StartResult
from mailrun._context import (
    ChildRequest,
    ChildRun,
    ChildStartError,
    Loop,
    Received,
    WorkflowContext,
)
from mailrun._errors import (
    ChildFailedError,
    KeyInUseError,
    OutcomeUnknownError,
    PayloadDecodeError,
    PayloadEncodeError,
    RequestRefusedError,
    RetryAfterError,
    RunCancelledError,
    RunFailedError,
    SendRefusedError,
    SidecarError,
    StepFailedError,
    StepInterruptedError,
    TerminalError,
)
from mailrun._event_key import EventKey
from mailrun._steps import ConcurrencyLimit, RateLimit, Step, StepContext, StepOptions
from mailrun._worker import Worker
from mailrun._workflow import WorkflowDefinition, workflow

__all__ = [
    "ChildFailedError",
    "ChildRequest",
    "ChildRun",
    "ChildStartError",
    "Client",
    "ConcurrencyLimit",
    "EventKey",
    "KeyInUseError",
    "Loop",
    "OutcomeUnknownError",
    "PayloadDecodeError",
    "PayloadEncodeError",
    "RateLimit",
    "Received",
    "Reply",
    "RequestRefusedError",
    "RetryAfterError",
    "RunCancelledError",
    "RunFailedError",
    "RunInfo",
    "RunSummary",
    "SendRefusedError",
    "SendResult",
    "SidecarError",
    "StartResult",
    "Step",
    "StepContext",
    "StepFailedError",
    "StepInterruptedError",
    "StepOptions",
    "TerminalError",
    "Worker",
    "WorkflowContext",
    "WorkflowDefinition",
    "workflow",
]
