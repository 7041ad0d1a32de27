# An exception named Cancelled was retried without a limit

Found by an independent tester, a model, at d1846202.

Status: fixed

**How it showed.** A step with three attempts ran thousands of times in 10 s.

**Cause.** The worker's own outcomes were recognized by the name of the failure's type. A class of Python's main script
has no module in its name.

**Fix.** `Failure.counts_as_attempt` marks each failure of the attempt itself, and the worker and the engine read it
before the name. Entries without it keep their meaning, so histories of 0.4.0 replay. Handlers recognize a lost
at-most-once step by the name `OutcomeUnknown`, so a script's class of that name is reported as
`__main__.OutcomeUnknown`.

**Test.** `test_exception_ends_its_step`, which fails on 0.4.0, and
`StepReplayTest.exceptionWithTheNameOfAWorkersOutcomeCountsAsAnAttempt`. The tester's script exits with 0.

**Cost.** Three bytes for each failed attempt. The field needs state machine version 5, so the bug remains until an
upgrade ends.
