"""The threads of handlers and steps."""

import contextvars
import queue
import threading
from collections.abc import Callable

_IDLE_TIMEOUT_SECONDS = 10

Job = Callable[[], None]


class ThreadPool:
    """Starts each job at once, with empty context variables.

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
        inbox: queue.SimpleQueue[Job] = queue.SimpleQueue()
        inbox.put(job)
        threading.Thread(target=self._run_jobs, args=(inbox,), name="mailrun", daemon=True).start()

    def _run_jobs(self, inbox: queue.SimpleQueue[Job]) -> None:
        while True:
            try:
                job = inbox.get(timeout=_IDLE_TIMEOUT_SECONDS)
            except queue.Empty:
                with self._lock:
                    if inbox in self._idle_inboxes:
                        del self._idle_inboxes[inbox]
                        return
                continue
            contextvars.Context().run(job)
            with self._lock:
                self._idle_inboxes[inbox] = None
