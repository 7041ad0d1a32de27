# An exception whose getMessage() throws blocked its run

Found by an independent tester, a model, at ea95f00. Promise: HANDLER-2, STEP-7.

Status: fixed

**How it showed.** From a handler, it left the run running for good. From a step with one attempt, it gave
seven executions.

**Cause.** `Failures` called the exception's methods inside `catch` blocks, without a guard.

**Fix.** `Failures` records a substitute text if `getMessage`, `toString` or `printStackTrace` throws.

**Cost.** None.

**Test.** `StepReplayTest.exceptionWhoseMessageThrowsFailsItsStepAndItsRun` failed without the fix. The
tester's script exits with 0.
