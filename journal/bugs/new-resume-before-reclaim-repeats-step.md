# A resume between a leader change and a reclaim repeats a step

A model suspected it from the code, and a unit test confirmed it. It was not run on the real system. Promise: STEP-3.

Status: fixed

**How it showed.** A worker held the retry of a parked run, the leader changed, and the run was resumed.
A second worker got its task before the first had reclaimed it.

**Cause.** `ReclaimWindow.isInherited` recognized the run by its due time or failure count, and a resume resets both.

**Fix.** `RunHandle.hasTaskFailure` also reads `runnable_since`, which a failure sets and which lasts until the run suspends.

**Test.** `DispatcherTest.retryOfAParkedRunIsReclaimedAfterAResume` failed without the fix.

**Cost.** A run that is resumed during the reclaim window waits for its end.
