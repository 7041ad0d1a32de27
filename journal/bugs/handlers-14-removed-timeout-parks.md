# Removing a wait's timeout parked live runs

Found by an independent tester, a model. Promise: DEPLOY-1.

**How it showed.** After a change to `WaitOptions.NO_TIMEOUT`, runs whose wait timed out parked, although the handler handles `TimedOut`.

**Cause.** The replay rejected a recorded timeout for every call without one.

**Fix.** Only calls that cannot return a timeout reject it: `waitFor(key)` and the waits for children.

**Test.** `WaitReplayTest.removedTimeoutKeepsTheDeadlineOfAnOpenWait`, which failed without the fix. The tester's script exits with 0.
