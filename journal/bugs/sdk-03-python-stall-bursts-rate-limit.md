# Python steps exceeded their rate limit after a stall

Found by an independent tester, a model, at d1846202. Promise: the bound of a rate limit.

Status: fixed

**How it showed.** After a step had held the interpreter's lock for 4 s, up to 56 attempts started in one second under a limit of 10.

**Cause.** Only the sidecar checked a permit's expiry. It kept taking permits and writing invocations, which Python started together.

**Fix.** A stalled host gets no task, and the host checks the expiry directly before it calls the function. See
[python-sidecar.md](../python-sidecar.md#a-host-that-stalls). The tester's case now has a peak of 11.

**Test.** `test_attempt_whose_permit_expires_before_its_start_requests_another`.

**Cost.** Version 2 of the sidecar's protocol gains `permitExpiryNanos`. An expired attempt adds two history entries, as in Java.
