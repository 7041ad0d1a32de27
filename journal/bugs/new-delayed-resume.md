# A delayed attempt of a resume took effect after its answer

A lead from [the same fault of a release](new-delayed-release-ends-hold.md), which an independent tester, a model, found.

Status: fixed

**How it showed.** From reading; it was not shown on running programs. A `resume` is repeated on another connection
and confirmed. The run parks again, and the first attempt then arrives and resumes it unasked.

**Cause.** `OK` settled a lost attempt, although a resume has no request token.

**Fix.** If an attempt is in doubt, the client reports `OK` only at the deadline, when that attempt has expired. This
works at every state machine version.

**Test.** `ClusterClientTest.resumeIsConfirmedOnlyAfterItsLostAttemptHasExpired` failed without the fix.

**Cost.** After a lost attempt, the run resumes as early as before, but the answer takes the whole timeout.
