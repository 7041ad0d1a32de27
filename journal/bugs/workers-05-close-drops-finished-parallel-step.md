# A graceful shutdown repeated the finished steps of a parallel round

Found by an independent tester, a model. Promise: STEP-3, STEP-5.

**How it showed.** If one step of a round outlasted the shutdown timeout, the finished ones ran again, or failed with `OutcomeUnknown`.

**Cause.** A round is recorded only as a whole, and the worker released its tasks at the timeout.

**Fix.** At the timeout, the worker ends the round: it records the finished steps, and each interrupted one as a retry that counts as no attempt. Workers of the second release can replay that, but count the attempt.

**Cost.** `close` can take 2 s longer than `shutdownTimeout`.

**Test.** `ThreadedWorkerTest.shutdownRecordsTheFinishedStepsOfAParallelRound`, which failed without the fix. The tester's script exits with 0.
