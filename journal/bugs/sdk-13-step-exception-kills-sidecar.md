# One step's exception killed the sidecar at every attempt

Found by an independent tester, a model, at d1846202.

Status: fixed

**How it showed.** A dataclass that extends `RetryAfterError` had no `delay_ms`.

**Cause.** `format_failure` guarded only `str(error)`. Any other exception in it counted as a failure of the library.

**Fix.** It classifies by the exception's class, and guards each read of its text, traceback and delay. Without a delay
the step's own backoff applies.

**Test.** `test_exception_ends_its_step`. It fails on 0.4.0. The tester's script exits with 0.

**Cost.** None.
