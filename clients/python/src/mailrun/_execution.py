"""One call of a handler from the top: its calls to the sidecar, and the functions that they run."""

import contextvars
import decimal
import inspect
import threading
import weakref
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any, NoReturn, TypeVar

from mailrun import _errors
from mailrun._codec import Codec, Payload, get_codec
from mailrun._errors import PayloadDecodeError, PayloadEncodeError, Suspension
from mailrun._outcomes import IncompatibleValueError, Message, format_failure
from mailrun._session import Channel, Function
from mailrun._steps import Step, StepContext, format_options

T = TypeVar("T")

# Keeps a call far below the size limit of a frame.
_MAX_RELEASES_PER_CALL = 100_000

_SCALAR_TYPES = (None, type(None), bool, int, float)

Encoder = Callable[[Any, bool], Payload]
"""Takes a value, and `is_lenient`."""


class Reference(dict[str, Any]):
    """Unlike a plain dictionary, it supports weak references."""

    is_lenient = False
    """Whether only the lenient rules decoded its payload. They then apply to each later read."""


class _ThreadState(threading.local):
    """The execution whose handler or step the thread runs."""

    execution: "Execution | None" = None
    step_channel: Channel | None = None


_thread_state = _ThreadState()


@contextmanager
def checking_value(subject: str) -> Iterator[None]:
    """Makes a failure to encode or decode a recorded value park the run."""
    try:
        yield
    except Exception as error:
        raise IncompatibleValueError(f"{subject} does not fit its type. {error}") from None


class Execution:
    def __init__(self, channel: Channel, run_id: str) -> None:
        self._channel = channel
        self._run_id = run_id
        self._released: deque[Message] = deque()
        # The channels of the running attempts. Their threads and any others take turns on them.
        self._step_channels: list[Channel] = []
        self._step_channels_lock = threading.Lock()

    def call_bound(self, step_channel: Channel | None, function: Callable[[], T]) -> T:
        """Calls a handler or step. `contextlib` would assign to a frozen exception, and fail."""
        outer_state = _thread_state.execution, _thread_state.step_channel
        _thread_state.execution, _thread_state.step_channel = self, step_channel
        try:
            return function()
        finally:
            _thread_state.execution, _thread_state.step_channel = outer_state

    def is_in_handler(self) -> bool:
        return _thread_state.execution is self and _thread_state.step_channel is None

    def request_answer(self, call: Message) -> Message:
        if not self.is_in_handler():
            raise RuntimeError("WorkflowContext cannot be used inside a step or on another thread")
        if self._released:
            release_count = min(len(self._released), _MAX_RELEASES_PER_CALL)
            call = {**call, "released": [self._released.popleft() for _ in range(release_count)]}
        return self._channel.execute_call(call)

    def create_reference(self, **fields: int) -> Reference:
        """Names an event or a child, which the sidecar keeps until the result is unreachable."""
        reference = Reference(fields)
        weakref.finalize(reference, self._released.append, fields)
        return reference

    def call(self, call_type: str, **arguments: object) -> Any:
        return get_result(self.request_answer({"type": call_type, **arguments}))

    def apply_rules(self, convert: Callable[[bool], T]) -> T:
        """Calls `convert(is_lenient)`, leniently only where release 0.4.0 may have passed."""
        try:
            return convert(False)
        except (PayloadEncodeError, PayloadDecodeError):
            if not (self.is_in_handler() and self.call("allowsLenientRules")):
                raise
        return convert(True)

    def is_replaying(self) -> bool:
        """It is also true while the handler unwinds."""
        return self.is_in_handler() and bool(self.call("isLogMuted"))

    def read_payload(self, reference: Reference, codec: Codec) -> Any:
        """Decodes an event or a child's result. The sidecar records a failure for every replay."""
        call = {"type": "readPayload", **reference}
        payload = get_result(self._request_payload(call))

        def decode_payload(is_lenient: bool) -> Any:
            is_lenient = is_lenient or reference.is_lenient
            value = codec.decode(payload, is_strict=False, is_lenient=is_lenient)
            reference.is_lenient = is_lenient
            return value

        try:
            return self.apply_rules(decode_payload)
        except PayloadDecodeError as error:
            call["rejection"] = str(error)[:2000]
        raise create_error(self._request_payload(call))

    def encode_value(self, value: object, encode: Encoder) -> Payload:
        return self.apply_rules(lambda is_lenient: encode(value, is_lenient))

    def encode_or_park(self, subject: str, value: object, encode: Encoder) -> Payload:
        return self._convert_or_park(subject, lambda: self.encode_value(value, encode))

    def encode_or_raise(self, subject: str, value: object, encode: Encoder) -> Payload:
        """Raises `PayloadEncodeError` if every replay will too, and otherwise parks the run."""
        try:
            return encode(value, False)
        except PayloadEncodeError:
            encode(value, True)
        return self.encode_or_park(subject, value, encode)

    def decode_or_park(self, subject: str, payload: Payload, codec: Codec) -> Any:
        return self._convert_or_park(subject, lambda: self.decode_recorded(payload, codec))

    def decode_recorded(self, payload: Payload, codec: Codec) -> Any:
        return self.apply_rules(
            lambda is_lenient: codec.decode(payload, is_strict=True, is_lenient=is_lenient)
        )

    def run_steps(self, steps: Sequence[Step[Any]]) -> list[Any]:
        codecs = [get_codec(step.result_type) for step in steps]
        functions = [self._create_step_function(*pair) for pair in zip(steps, codecs, strict=True)]
        with self._register_functions(functions) as function_ids:
            requests = [
                {
                    "name": step.name,
                    "function": function_id,
                    "scalarResult": step.result_type in _SCALAR_TYPES,
                    **format_options(step.options),
                }
                for step, function_id in zip(steps, function_ids, strict=True)
            ]
            payloads = self.call("runSteps", steps=requests, paged=True)
        while len(payloads) < len(steps):
            payloads += self.call("readStepResults")
        return [
            self.decode_or_park(f"the recorded result of step {step.name!r}", payload, codec)
            for step, payload, codec in zip(steps, payloads, codecs, strict=True)
        ]

    def call_with_body(self, call: Message, body: Callable[[Message], Message]) -> Any:
        """Makes a call that invokes `body`, and passes on the exception with which that ends."""
        body_error: BaseException | None = None

        def run_body(_: Channel, invocation: Message) -> Message:
            nonlocal body_error
            try:
                return body(invocation)
            except BaseException as error:
                body_error = error
                raise

        with self._register_functions([run_body]) as (function_id,):
            answer = self.request_answer({**call, "function": function_id})
        if body_error is not None and answer.get("kind") != "suspended":
            raise body_error
        return get_result(answer)

    def _request_payload(self, call: Message) -> Message:
        if self.is_in_handler():
            return self._channel.execute_call(call)
        with self._step_channels_lock:
            if _thread_state.execution is self and _thread_state.step_channel is not None:
                return _thread_state.step_channel.execute_call(call)
            if self._step_channels:
                # A thread that a step has started, as with `asyncio.to_thread`.
                return self._step_channels[-1].execute_call(call)
        raise RuntimeError("a payload can be read only by its handler, or during one of its steps")

    def _create_step_function(self, step: Step[Any], codec: Codec) -> Function:
        """Each attempt gets its own copy of the handler's context variables, on any thread."""
        variables, decimal_context = contextvars.copy_context(), decimal.getcontext().copy()

        def run_step(channel: Channel, invocation: Message) -> Message:
            with self._step_channels_lock:
                self._step_channels.append(channel)
            try:
                return variables.copy().run(run_attempt, channel, invocation)
            finally:
                with self._step_channels_lock:
                    self._step_channels.remove(channel)

        def run_attempt(channel: Channel, invocation: Message) -> Message:
            assert channel.signals is not None
            decimal.setcontext(decimal_context.copy())
            context = StepContext(
                self._run_id,
                step.name,
                invocation["idempotencyKey"],
                invocation["attempt"],
                invocation["headers"],
                channel.signals,
            )
            if not channel.begin_attempt(invocation):
                return {"type": "throw", "kind": "permitExpired", "failureType": "", "message": ""}
            result = self.call_bound(channel, lambda: step.function(context))
            with checking_value(f"the result of step {step.name!r}"):
                require_evaluated(result)
                return {"type": "return", "value": codec.encode(result)}

        return run_step

    @contextmanager
    def _register_functions(self, functions: list[Function]) -> Iterator[list[int]]:
        session = self._channel.session
        function_ids = [session.add_function(function) for function in functions]
        try:
            yield function_ids
        finally:
            for function_id in function_ids:
                session.remove_function(function_id)

    def _convert_or_park(self, subject: str, convert: Callable[[], T]) -> T:
        try:
            with checking_value(subject):
                return convert()
        except IncompatibleValueError as error:
            self._park_run(error)

    def _park_run(self, cause: IncompatibleValueError) -> NoReturn:
        self.request_answer({**format_failure(cause), "type": "park"})
        raise Suspension from None


def require_evaluated(result: object) -> None:
    """The type `None` would ignore a coroutine or a generator, whose code has not run."""
    if inspect.iscoroutine(result):
        result.close()
    if inspect.isawaitable(result) or inspect.isgenerator(result) or inspect.isasyncgen(result):
        raise TypeError("The function must not be async or a generator; a step can use asyncio.run")


def get_result(answer: Message) -> Any:
    if answer["type"] == "error":
        raise create_error(answer)
    return answer["result"]


def create_error(answer: Message) -> BaseException:
    message = answer["message"]
    match answer["kind"]:
        case "stepFailed":
            return _errors.StepFailedError(message, answer["failureType"], answer["failureMessage"])
        case "childFailed":
            return _errors.ChildFailedError(message, answer["cancelled"])
        case "keyInUse":
            return _errors.KeyInUseError(message, answer["key"])
        case "sendRefused":
            return _errors.SendRefusedError(message, answer["code"])
        case "terminal":
            return _errors.TerminalError(message)
        case "cancelled":
            return _errors.RunCancelledError(message)
        case "decode":
            return PayloadDecodeError(message)
        case "invalidArgument":
            return ValueError(message)
        case "invalidState":
            return RuntimeError(message)
    return Suspension("the workflow handler is suspending; do not catch this exception")
