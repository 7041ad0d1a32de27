"""The worker, which supervises its sidecar."""

import contextlib
import os
import threading
import time
from collections.abc import Iterable
from typing import Self

from mailrun._build_id import compute_build_id, list_change_ids
from mailrun._credentials import StrPath, resolve_access_token, resolve_ca_file, split_list
from mailrun._errors import SidecarError
from mailrun._outcomes import Message
from mailrun._session import LOGGER, Channel, Session
from mailrun._shutdown import interrupting_on_sigterm, is_process_exiting
from mailrun._threads import ThreadPool
from mailrun._times import Duration, to_millis, to_seconds
from mailrun._workflow import WorkflowDefinition, run_handler

_PROTOCOL_VERSION = 2
_START_TIMEOUT_SECONDS = 120
# After its shutdown timeout, a sidecar needs up to 4 s to record results and release its tasks.
_EXIT_TIMEOUT_SECONDS = 10
_MIN_RESTART_DELAY_SECONDS = 0.1
_MAX_RESTART_DELAY_SECONDS = 10.0


class Worker:
    """Executes the handlers of `workflows` on threads, through a `mailrun sidecar` that it starts.

    It keeps no durable state, so its process may be killed at any time. A dedicated process calls
    `run`. Any other uses the worker in a `with` statement, or calls `start` and `close`.

    Args:
        addresses: Client ports of some nodes. Default: MAILRUN_ADDRESSES, or 127.0.0.1:7421.
        access_token: Default: that of MAILRUN_TOKEN_FILE, or MAILRUN_TOKEN.
        ca_file: The cluster's CA certificate, which enables TLS. Default: MAILRUN_CA_FILE.
        build_id: Identifies the deployed code. Default: a checksum of its source files.
        worker_id: Names the worker in the logs of nodes.
        max_concurrent_tasks: How many handlers execute at once, each on a thread.
        max_cached_handlers: How many suspended handlers of long runs keep their threads.
        shutdown_timeout: How long `close` waits for running steps.
        launcher: The `mailrun` command. Default: that in MAILRUN_HOME/bin, or else on PATH.
    """

    def __init__(
        self,
        workflows: Iterable[WorkflowDefinition],
        *,
        addresses: str | list[str] | None = None,
        access_token: str | None = None,
        ca_file: StrPath | None = None,
        build_id: str | None = None,
        worker_id: str | None = None,
        max_concurrent_tasks: int = 256,
        max_cached_handlers: int = 256,
        shutdown_timeout: Duration = 10,
        launcher: StrPath | None = None,
    ) -> None:
        definitions = list(workflows)
        if not all(isinstance(definition, WorkflowDefinition) for definition in definitions):
            raise TypeError("workflows must be functions with @workflow, or WorkflowDefinitions")
        if addresses is None:
            addresses = os.environ.get("MAILRUN_ADDRESSES") or "127.0.0.1:7421"
        home = os.environ.get("MAILRUN_HOME")
        launcher = launcher or (os.path.join(home, "bin", "mailrun") if home else "mailrun")
        self._command = [os.path.abspath(launcher) if "/" in os.fspath(launcher) else str(launcher)]
        self._definitions = {definition.name: definition for definition in definitions}
        self._hello = {
            "type": "hello",
            "protocolVersion": _PROTOCOL_VERSION,
            "addresses": split_list(addresses),
            "accessToken": resolve_access_token(access_token),
            "caFile": resolve_ca_file(ca_file),
            "buildId": build_id or compute_build_id(d.handler for d in definitions),
            "changeIds": list_change_ids(d.handler for d in definitions),
            "workerId": worker_id,
            "maxConcurrentTasks": max_concurrent_tasks,
            "maxCachedHandlers": max_cached_handlers,
            "shutdownTimeoutMs": to_millis(shutdown_timeout),
            "workflows": [_format_definition(definition) for definition in definitions],
        }
        self._close_timeout_seconds = to_seconds(shutdown_timeout) + _EXIT_TIMEOUT_SECONDS
        self._threads = ThreadPool()
        self._attached = threading.Event()
        self._closing = threading.Event()
        self._lock = threading.Lock()
        self._session: Session | None = None
        self._supervisor: threading.Thread | None = None
        self._pid = 0

    def start(self) -> Self:
        """Starts the sidecar, or raises `SidecarError`. It connects in the background."""
        if self._supervisor is not None or self._closing.is_set():
            raise RuntimeError("a worker can be started only once")
        self._pid = os.getpid()
        self._supervisor = threading.Thread(
            target=self._supervise_sidecar,
            args=(self._start_session(),),
            name="mailrun-reader",
            daemon=True,
        )
        self._supervisor.start()
        return self

    def await_attached(self, timeout: Duration) -> bool:
        """Returns True once a node has accepted the worker, or False after `timeout`."""
        return self._attached.wait(to_seconds(timeout))

    def run(self) -> None:
        """Works until SIGTERM or SIGINT, and then closes. Only the main thread may call it."""
        try:
            with interrupting_on_sigterm():
                self.start()
                self._closing.wait()
        except KeyboardInterrupt:
            LOGGER.info("The worker is closing")
        finally:
            self.close()

    def close(self) -> None:
        """Starts no further step, and records those that end within the shutdown timeout."""
        if self._pid not in (0, os.getpid()):
            # A forked child has a copy of the worker, but the sidecar belongs to its parent.
            return
        with self._lock:
            self._closing.set()
            session = self._session
        if session is None:
            return
        # A stopped sidecar could also block the write.
        timer = threading.Timer(self._close_timeout_seconds, session.process.kill)
        timer.daemon = True
        try:
            # Some versions of Python start no thread in a function of `atexit`.
            with contextlib.suppress(RuntimeError):
                timer.start()
            session.write_message({"type": "stop"})
            if self._supervisor is not None:
                self._supervisor.join(self._close_timeout_seconds + _EXIT_TIMEOUT_SECONDS)
        finally:
            timer.cancel()
            session.process.kill()

    def __enter__(self) -> Self:
        return self.start()

    def __exit__(self, *_: object) -> None:
        self.close()

    def _start_session(self) -> Session:
        session = Session([*self._command, "sidecar"], self._run_handler, self._threads)
        timer = threading.Timer(_START_TIMEOUT_SECONDS, session.process.kill)
        timer.daemon = True
        try:
            timer.start()
            session.write_message({**self._hello, "pid": self._pid})
            with self._lock:
                self._session = session
                if self._closing.is_set():
                    session.process.kill()
            answer = session.read_message()
            if answer is None:
                status = session.process.wait()
                raise SidecarError(f"The sidecar exited with status {status}; see standard error")
            if answer["type"] != "started":
                raise SidecarError(f"The sidecar refused the worker: {answer.get('message')}")
        except BaseException:
            session.close()
            raise
        finally:
            timer.cancel()
        return session

    def _supervise_sidecar(self, first_session: Session) -> None:
        session: Session | None = first_session
        delay = _MIN_RESTART_DELAY_SECONDS
        while True:
            start_time = time.monotonic()
            try:
                self._serve_session(session or self._start_session())
            except Exception:
                if not self._closing.is_set():
                    LOGGER.exception("The sidecar has failed")
            session = None
            if self._closing.is_set() or is_process_exiting():
                return
            if time.monotonic() - start_time > _MAX_RESTART_DELAY_SECONDS:
                delay = _MIN_RESTART_DELAY_SECONDS
            LOGGER.warning("The sidecar has exited, and is restarted in %.1f s", delay)
            if self._closing.wait(delay):
                return
            delay = min(2 * delay, _MAX_RESTART_DELAY_SECONDS)

    def _serve_session(self, session: Session) -> None:
        try:
            while (message := session.read_message()) is not None:
                if "channel" in message:
                    session.dispatch_message(message)
                elif message["type"] == "ping":
                    session.write_message({"type": "pong"})
                elif message["type"] == "attached":
                    self._attached.set()
        finally:
            session.close()

    def _run_handler(self, channel: Channel, invocation: Message) -> Message:
        return run_handler(self._definitions[invocation["workflow"]], channel, invocation)


def _format_definition(definition: WorkflowDefinition) -> Message:
    return {
        "name": definition.name,
        "discardUnread": [key.name for key in definition.discard_unread],
        "forwardUnreadTo": definition.forward_unread_to,
        "parkOnFailure": definition.park_on_failure,
    }
