# A frozen TerminalError was retried forever

Found by an independent tester, a model, at d1846202.

Status: fixed

**How it showed.** The attempt failed with `FrozenInstanceError`.

**Cause.** `contextlib` assigns `__traceback__` to an exception that passes a generator's context manager.

**Fix.** Handlers and steps are called inside `try` and `finally`.

**Test.** `test_exception_ends_its_step` and `test_frozen_exception_passes_a_scope_and_the_handler` fail on 0.4.0. The
tester's script exits with 0.

**Cost.** None.
