# asyncio.CancelledError exceeded max_attempts

Found by an independent tester, a model, at d1846202.

Status: fixed

**How it showed.** A step with one attempt ran five times, and its run parked.

**Cause.** Every exception outside `Exception` was fatal.

**Fix.** The fatal types are listed. Every other exception fails an attempt.

**Test.** `test_exception_ends_its_step`. It fails on 0.4.0. The tester's script exits with 0.

**Cost.** None.
