# No command repeats a step that has failed after over 5,000 attempts

Found by an independent tester, a model, at 9164e0ac.

**How it showed.** `reset` was refused at each position among the attempts, and `resume` gave the step no new attempts.

**Cause.** A step's attempts are discarded together, and `HistoryTail` reads at most 10,000 entries, of which an attempt and its backoff are two.

**Open.** No fix was built. The limit bounds the time for which a reset occupies its partition, so a fix must discard the attempts in several log entries, or let a worker count attempts from a reset on.

**Test.** `ResetTest.stepWithMoreAttemptsThanAResetReadsCanBeRepeated`, which is expected to fail.
