"""The end of the worker's process: SIGTERM, and the shutdown of the interpreter."""

import os
import signal
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

_previous_handlers: list[Any] = []
_forking_thread = threading.local()


@contextmanager
def interrupting_on_sigterm() -> Iterator[None]:
    """Makes SIGTERM raise `KeyboardInterrupt`, but not in a forked child.

    `multiprocessing.Pool` ends its children with SIGTERM, and hangs if one loses the exception.
    """
    _previous_handlers.append(signal.getsignal(signal.SIGTERM) or signal.SIG_DFL)
    try:
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        yield
    finally:
        if _previous_handlers:
            try:
                signal.signal(signal.SIGTERM, _previous_handlers[-1])
            finally:
                _previous_handlers.pop()


def is_interpreter_stopping() -> bool:
    """Returns whether the main thread has ended, after which executors accept no work."""
    # Some versions stop the executors before `is_alive` changes.
    return getattr(threading, "_SHUTTING_DOWN", False) or not threading.main_thread().is_alive()


def is_process_exiting() -> bool:
    """Returns whether only the functions of `atexit` and daemon threads remain."""
    return is_interpreter_stopping() and all(
        thread.daemon or thread is threading.main_thread() for thread in threading.enumerate()
    )


def _block_sigterm() -> None:
    """A signal that arrived before the child has restored its handler would be lost."""
    _forking_thread.mask = None
    if _previous_handlers:
        _forking_thread.mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])


def _restore_mask() -> None:
    if _forking_thread.mask is not None:
        signal.pthread_sigmask(signal.SIG_SETMASK, _forking_thread.mask)


def _restore_handler_and_mask() -> None:
    if _previous_handlers:
        signal.signal(signal.SIGTERM, _previous_handlers[0])
        _previous_handlers.clear()
    _restore_mask()


os.register_at_fork(
    before=_block_sigterm, after_in_parent=_restore_mask, after_in_child=_restore_handler_and_mask
)
