"""The connection to one sidecar process. docs/reference/sidecar-protocol.md has the messages."""

import contextlib
import ctypes
import errno
import itertools
import json
import logging
import queue
import select
import subprocess
import threading
import time
from collections import deque
from collections.abc import Callable, Sequence
from typing import IO, cast

from mailrun._errors import SidecarError, Suspension, TerminalError
from mailrun._outcomes import IncompatibleValueError, Message, format_failure
from mailrun._shutdown import is_process_exiting
from mailrun._threads import ThreadPool

LOGGER = logging.getLogger("mailrun")

_MAX_SENT_FRAME_BYTES = 64 << 20
# Each running attempt can have a frame in the sidecar. Quoting at most doubles a value of 1 MiB.
_MAX_STEP_FRAME_BYTES = 3 << 20
# The first four bytes of any printable text exceed it.
_MAX_RECEIVED_FRAME_BYTES = (1 << 29) - 1
_MAX_CALLS_AFTER_CLOSE = 10_000
_ENCODER = json.JSONEncoder(separators=(",", ":"), allow_nan=False, ensure_ascii=False)

Function = Callable[["Channel", Message], Message]
"""A handler, body or step. It takes its invocation, and returns its `return` message."""


class FrameTooLargeError(ValueError):
    """The values of one message exceed the sidecar's limit."""


def _encode_frame(message: Message, max_bytes: int) -> bytes:
    # An unpaired surrogate becomes an escape sequence of JSON.
    frame = _ENCODER.encode(message).encode(errors="backslashreplace")
    if len(frame) > max_bytes:
        raise FrameTooLargeError(f"the values have {len(frame)} bytes; one may have 1 MiB")
    return len(frame).to_bytes(4) + frame


class StepSignals:
    """What the sidecar has last reported about a running attempt."""

    def __init__(self, message: Message) -> None:
        self.interrupt = threading.Event()
        self.apply_signal(message)

    def apply_signal(self, message: Message) -> None:
        self.is_cancellation_requested: bool = message.get("cancellationRequested", False)
        self.is_aborted: bool = message["aborted"]
        if self.is_aborted or message.get("interrupted"):
            self.interrupt.set()

    def abort_attempt(self) -> None:
        self.is_aborted = True
        self.interrupt.set()


class Channel:
    """The messages between one thread here and one of the sidecar, which alternate."""

    def __init__(self, session: "Session", channel_id: int) -> None:
        self.session = session
        self.inbox: queue.SimpleQueue[Message | None] = queue.SimpleQueue()
        self.signals: StepSignals | None = None
        self._id = channel_id
        self._calls_after_close = 0

    def execute_call(self, call: Message) -> Message:
        """Returns the `result` or `error`, and runs the functions that the sidecar invokes."""
        if self.session.is_closed:
            self._calls_after_close += 1
            if self._calls_after_close > _MAX_CALLS_AFTER_CLOSE:
                # No exception ends a handler that catches the suspension in a loop.
                threading.Event().wait()
            raise Suspension
        self._send_message(call)
        try:
            while not self.session.is_closed and (message := self.inbox.get()) is not None:
                if message["type"] in ("result", "error"):
                    return message
                self.invoke_function(message)
        except BaseException:
            # The sidecar would take the handler's next message for the missing outcome.
            self.session.abandon_sidecar()
        raise Suspension

    def invoke_function(self, invocation: Message) -> None:
        try:
            outcome = self.session.find_function(invocation)(self, invocation)
        except BaseException as error:
            if is_process_exiting() and not issubclass(type(error), Suspension):
                # The functions of `atexit` may have closed what the application's code needs.
                self.session.abandon_sidecar("A function failed while the process exits")
            outcome = format_failure(error)
        is_step = invocation["type"] == "step"
        try:
            self._send_message(outcome, _MAX_STEP_FRAME_BYTES if is_step else _MAX_SENT_FRAME_BYTES)
        except FrameTooLargeError as error:
            error_type = IncompatibleValueError if invocation["type"] == "body" else TerminalError
            self._send_message(format_failure(error_type(str(error))))

    def begin_attempt(self, invocation: Message) -> bool:
        """Directly precedes a step's function. Returns False if its permit has expired."""
        if invocation.get("reportStart"):
            self.session.report_start(self._id)
        expiry_nanos = invocation.get("permitExpiryNanos")
        return expiry_nanos is None or time.monotonic_ns() <= expiry_nanos

    def _send_message(self, message: Message, max_bytes: int = _MAX_SENT_FRAME_BYTES) -> None:
        message["channel"] = self._id
        self.session.write_message(message, max_bytes)


class Session:
    """Once it closes, its handlers unwind and nothing that they do is recorded."""

    def __init__(self, command: Sequence[str], run_handler: Function, threads: ThreadPool) -> None:
        try:
            # In a session of its own, the sidecar gets no Ctrl-C from the terminal.
            self.process = subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True
            )
        except OSError as error:
            raise SidecarError(
                f"Cannot run {command[0]!r}: {error.strerror}. Put Mailrun's bin directory on"
                " PATH, or set MAILRUN_HOME to the directory that contains it"
            ) from error
        self.is_closed = False
        self._input = cast(IO[bytes], self.process.stdout)
        self._output = cast(IO[bytes], self.process.stdin)
        self._input_descriptor = self._input.fileno()
        # Unlike `os.write`, a function of a `PyDLL` keeps the interpreter's lock.
        self._c_library = ctypes.PyDLL(None, use_errno=True)
        self._write_lock = threading.Lock()
        self._outbox: deque[bytes] = deque()
        self._run_handler = run_handler
        self._threads = threads
        self._channels: dict[int, Channel] = {}
        self._functions: dict[int, Function] = {}
        self._function_ids = itertools.count()

    def write_message(self, message: Message, max_bytes: int = _MAX_SENT_FRAME_BYTES) -> None:
        # Each channel has at most one frame here. The thread that has the lock writes them all,
        # because threads that queue for it would each need the interpreter's lock again.
        self._outbox.append(_encode_frame(message, max_bytes))
        self._flush_outbox()

    def report_start(self, channel_id: int) -> None:
        """Starts an attempt's timeout, and does not let another thread delay its function."""
        frame = _encode_frame({"type": "attemptStarted", "channel": channel_id}, select.PIPE_BUF)
        with self._write_lock:
            self._write_frames()
            if not self.is_closed:
                self._write_without_yielding(frame)
        self._flush_outbox()

    def read_message(self) -> Message | None:
        """Returns None once the sidecar has exited."""
        header = self._input.read(4)
        length = int.from_bytes(header)
        if length > _MAX_RECEIVED_FRAME_BYTES:
            text = header + self._input.readline(200)
            raise SidecarError(f"The sidecar wrote {text!r} instead of a frame")
        frame = self._input.read(length)
        return json.loads(frame.decode()) if len(header) == 4 and len(frame) == length else None

    def dispatch_message(self, message: Message) -> None:
        """Passes a message to the thread of its channel, which it starts if necessary."""
        channel = self._channels.get(message["channel"])
        if message["type"] == "signal":
            if channel and channel.signals:
                channel.signals.apply_signal(message)
            return
        is_new = channel is None
        if channel is None:
            channel = self._channels[message["channel"]] = Channel(self, message["channel"])
        if message["type"] == "step":
            channel.signals = StepSignals(message)
        if is_new:
            self._threads.submit_job(lambda: self._serve_channel(channel, message))
        else:
            channel.inbox.put(message)

    def add_function(self, function: Function) -> int:
        function_id = next(self._function_ids)
        self._functions[function_id] = function
        return function_id

    def remove_function(self, function_id: int) -> None:
        del self._functions[function_id]

    def find_function(self, invocation: Message) -> Function:
        if invocation["type"] == "run":
            return self._run_handler
        function = self._functions.get(invocation["function"])
        # An attempt can time out before it starts. And while this process was stopped, the sidecar
        # may have exited, and left the step of a task that another worker now has in the pipe.
        if function is None or (invocation["type"] == "step" and self._has_sidecar_exited()):
            raise Suspension
        return function

    def abandon_sidecar(self, reason: str = "Cannot answer the sidecar") -> None:
        """Handles a failure of this library, so that no run records it. The worker restarts."""
        self.is_closed = True
        self.process.kill()
        LOGGER.exception(reason)

    def close(self) -> None:
        """Ends the sidecar and unwinds the handlers. Only the reading thread may call it."""
        self.is_closed = True
        self.process.kill()
        self.process.wait()
        for channel in list(self._channels.values()):
            if channel.signals:
                channel.signals.abort_attempt()
            channel.inbox.put(None)
        self._input.close()
        with self._write_lock, contextlib.suppress(OSError):
            self._output.close()

    def _write_without_yielding(self, frame: bytes) -> None:
        """A write of at most PIPE_BUF bytes is never partial. The reader detects a closed pipe."""
        arguments = self._output.fileno(), frame, ctypes.c_size_t(len(frame))
        while self._c_library.write(*arguments) < 0 and ctypes.get_errno() == errno.EINTR:
            pass

    def _flush_outbox(self) -> None:
        while self._outbox and self._write_lock.acquire(blocking=False):
            try:
                self._write_frames()
            finally:
                self._write_lock.release()

    def _write_frames(self) -> None:
        try:
            frames = [self._outbox.popleft() for _ in range(len(self._outbox))]
            if frames and not self.is_closed:
                self._output.write(b"".join(frames))
                self._output.flush()
        except OSError:
            # The reader detects the end of the sidecar, which is no failure of the caller.
            pass
        except BaseException:
            self.abandon_sidecar()
            raise

    def _has_sidecar_exited(self) -> bool:
        poller = select.poll()
        poller.register(self._input_descriptor, select.POLLHUP)
        return bool(poller.poll(0)) or self.is_closed

    def _serve_channel(self, channel: Channel, invocation: Message) -> None:
        try:
            channel.invoke_function(invocation)
        except BaseException:
            # The sidecar would wait for an outcome forever, and keep the task.
            self.abandon_sidecar()
        finally:
            del self._channels[invocation["channel"]]
