# A TerminalError from a TaskGroup was retried forever

Found by an independent tester, a model, at d1846202.

Status: fixed

**How it showed.** The step failed with `ExceptionGroup`, without a limit.

**Cause.** The classification did not look inside a group.

**Fix.** A group acts as its most severe member. In a mixed group a `TerminalError` wins over an ordinary error, because
a retry would repeat the call that the application has declared final.

**Test.** `test_exception_ends_its_step`. It fails on 0.4.0. The tester's script exits with 0.

**Cost.** None.
