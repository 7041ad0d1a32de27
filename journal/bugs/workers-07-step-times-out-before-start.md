# A step timed out without having started

Found by an independent tester, a model. Promise: STEP-1, HANDLER-8.

**How it showed.** While the timed steps of one workflow computed, an empty step of another failed with a timeout and was never called.

**Cause.** All workflows shared one queue for parallel and timed steps, and the timeout began when the attempt was queued.

**Fix.** Each workflow has its own queue, and the timeout begins when the attempt does.

**Test.** `ThreadedWorkerTest.attemptTimeoutExcludesTheWaitForAThread`, which failed without the fix. The tester's script exits with 0.
