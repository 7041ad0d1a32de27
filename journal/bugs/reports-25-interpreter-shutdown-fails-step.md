# The end of a Python process failed a run

Found by an independent tester, a model, at d1846202.

Status: fixed

**How it showed.** With `atexit.register(worker.close)`, a step failed for good with "can't register atexit after
shutdown".

**Cause.** Python stops its executors before it calls the functions of `atexit`, and the worker recorded the resulting
exception.

**Fix.** Once only daemon threads remain, any exception ends the sidecar unrecorded, since another function of `atexit`
may have closed a pool. While other threads keep the process alive, only the interpreter's own `RuntimeError` is exempt,
and counts as no attempt. Stopping at the end of the main thread was rejected: a program may leave its worker to another
thread.

**Test.** `test_exit_of_the_process_is_no_failure_of_a_step`. It fails on 0.4.0. The tester's script exits with 0.

**Cost.** The other running steps of an exiting process are then repeated.
