# `Worker.close` started an at-most-once step and interrupted it

Found by an independent tester, a model. Promise: STEP-5, STEP-8.

**How it showed.** A closing worker finished one step, started the next, and interrupted it at the shutdown timeout. The step failed with `OutcomeUnknown`.

**Cause.** The start marker was committed with the previous result, and an announced step is exempt from the stop.

**Fix.** A stopping worker announces no step.

**Test.** `ThreadedWorkerTest.stoppingWorkerLeavesTheNextAtMostOnceStepToAnother`, which failed without the fix. The tester's script exits with 0.
