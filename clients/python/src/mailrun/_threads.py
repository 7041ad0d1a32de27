"""The threads of handlers and steps."""

import contextlib
import contextvars
import queue
import threading
from collections.abc import Callable

_IDLE_TIMEOUT_SECONDS = 10

Job = Callable[[], None]


class ThreadPool:
    """Starts each job at once, with empty context variables.

    A thread executes one job, because nothing else removes the values of a `threading.local`. It
    then starts its successor, so that the submitter rarely waits for a thread to start.

    Unlike those of `ThreadPoolExecutor`, its threads are daemons: a step that ignores its
    interrupt must not keep the process alive.
    """

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._idle_inboxes: dict[queue.SimpleQueue[Job], None] = {}

    def submit_job(self, job: Job) -> None:
        with self._lock:
            if self._idle_inboxes:
                self._idle_inboxes.popitem()[0].put(job)
                return
        self._start_thread(job)

    def _start_thread(self, job: Job | None) -> None:
        threading.Thread(target=self._run_job, args=(job,), name="mailrun", daemon=True).start()

    def _run_job(self, job: Job | None) -> None:
        job = job or self._await_job()
        if job is not None:
            contextvars.Context().run(job)
            # If no thread can be started, `submit_job` reports that.
            with contextlib.suppress(RuntimeError):
                self._start_thread(None)

    def _await_job(self) -> Job | None:
        inbox: queue.SimpleQueue[Job] = queue.SimpleQueue()
        with self._lock:
            self._idle_inboxes[inbox] = None
        try:
            return inbox.get(timeout=_IDLE_TIMEOUT_SECONDS)
        except queue.Empty:
            with self._lock:
                self._idle_inboxes.pop(inbox, None)
            return None if inbox.empty() else inbox.get()
