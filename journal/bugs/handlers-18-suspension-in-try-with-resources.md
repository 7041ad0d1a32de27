# try-with-resources turned a suspension into an exception

Found by an independent tester, a model, at ea95f00. Promise: HANDLER-7.

Status: fixed

**How it showed.** A handler waited inside try-with-resources, whose `close` executed a step. Its `catch` got
`IllegalArgumentException: Self-suppression not permitted`.

**Cause.** The wait and the step threw the same `Suspension` instance.

**Fix.** Each throw creates its own. It has no stack trace.

**Cost.** None.

**Test.** `StepReplayTest.suspensionPassesAResourceThatUsesTheContext` failed without the fix. The tester's
script exits with 0.
