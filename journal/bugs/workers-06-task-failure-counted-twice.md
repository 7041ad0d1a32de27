# One failure of a handler was counted twice

Found by an independent tester, a model. Promise: HANDLER-2.

**How it showed.** A run parked after four failures, because the answer to one report was lost.

**Cause.** The worker reclaimed the task and sent its `FailTask` again. A failure does not advance the history, so the engine applied it twice.

**Fix.** A worker releases a reclaimed task whose failure it has already sent.

**Cost.** A report that never arrived is not counted, so the handler executes once more.

**Test.** `ThreadedWorkerTest.failureWhoseResultIsLostCountsOnce`, which failed without the fix. The tester's script exits with 0.
