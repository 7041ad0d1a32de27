# A Python attempt timed out before it had started

Found by an independent tester, a model, at d1846202. Promise: an attempt's timeout excludes its time in a queue.

Status: fixed

**How it showed.** While another step held the interpreter's lock, up to 76 of 100 runs failed with `exceeded attemptTimeout`.

**Cause.** The timeout began when the sidecar wrote the invocation.

**Fix.** It begins when the host reports the start. See [python-sidecar.md](../python-sidecar.md#a-host-that-stalls). No run of the tester's case fails now.

**Test.** `test_attempt_timeout_excludes_the_time_until_the_host_handles_the_invocation`.

**Cost.** One more frame for an attempt with a timeout, in version 2 of the sidecar's protocol.
