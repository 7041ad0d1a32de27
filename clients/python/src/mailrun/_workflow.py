"""The definition of a workflow."""

import inspect
import typing
from collections.abc import Callable, Sequence
from dataclasses import KW_ONLY, dataclass
from typing import Any

from mailrun._codec import encode_untyped, get_codec
from mailrun._context import WorkflowContext
from mailrun._event_key import EventKey
from mailrun._execution import Execution, checking_value
from mailrun._outcomes import Message
from mailrun._session import Channel

Handler = Callable[[WorkflowContext, Any], object]


@dataclass(frozen=True)
class WorkflowDefinition:
    """A handler with its name, and with what becomes of events that are unread when it ends."""

    name: str
    input_type: Any
    handler: Handler
    _: KW_ONLY
    discard_unread: Sequence[EventKey[Any]] = ()
    forward_unread_to: str | None = None
    park_on_failure: bool = False

    def __post_init__(self) -> None:
        get_codec(self.input_type)
        if inspect.iscoroutinefunction(self.handler) or inspect.isgeneratorfunction(self.handler):
            raise TypeError(f"the handler of {self.name!r} must not be async or a generator")


def workflow(
    name: str,
    *,
    discard_unread: Sequence[EventKey[Any]] = (),
    forward_unread_to: str | None = None,
    park_on_failure: bool = False,
) -> Callable[[Handler], WorkflowDefinition]:
    """Defines `handler(context, input)` as a workflow, whose input has the annotated type."""
    if not isinstance(name, str):
        raise TypeError('name must be a string, as in @workflow("order")')

    def define_workflow(handler: Handler) -> WorkflowDefinition:
        parameters = list(inspect.signature(handler).parameters)
        if len(parameters) != 2:
            raise TypeError(f"the handler of {name!r} must take a context and an input")
        return WorkflowDefinition(
            name,
            typing.get_type_hints(handler).get(parameters[1], Any),
            handler,
            discard_unread=discard_unread,
            forward_unread_to=forward_unread_to,
            park_on_failure=park_on_failure,
        )

    return define_workflow


def run_handler(definition: WorkflowDefinition, channel: Channel, invocation: Message) -> Message:
    input_codec = get_codec(definition.input_type)
    execution = Execution(channel, invocation["runId"])

    def call_handler() -> object:
        with checking_value("the input"):
            workflow_input = execution.decode_recorded(invocation["input"], input_codec)
        context = WorkflowContext(execution, invocation, input_codec)
        return definition.handler(context, workflow_input)

    result = execution.call_bound(None, call_handler)
    with checking_value("the workflow result"):
        return {"type": "return", "value": encode_untyped(result)}
