# A sweep over parked runs skips the backoff of a run that is no longer parked

A model suspected it from the code, and a unit test confirmed it. It was not run on the real system. Promise: HANDLER-2.

Status: fixed

**How it showed.** A new build without credits had a parked run in its sweep. The run was resumed and failed a task,
and the new build got it before its retry time.

**Cause.** `WorkflowQueue.findWorkerOrRequeue` ignored the due time of every run that a sweep yielded.

**Fix.** It ignores that time only while the run is parked.

**Test.** `DispatcherTest.sweepKeepsTheBackoffOfARunThatIsNoLongerParked` failed without the fix.

**Cost.** None.
