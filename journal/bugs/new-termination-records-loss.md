# Terminating a run that has a task records a loss for other runs

A model suspected it from the code, and a unit test confirmed it. It was not run on the real system. Promise: VALUE-6.

Status: fixed

**How it showed.** Another runnable run got `earlier_builds` on the next build, although it had never had a task.
That makes a caught decoding error park it, and selects the old branch of a change.

**Cause.** `AssignmentTable` recorded a loss when it revoked the task, or when the closed run refused its commit.
A loss concerns every runnable run of the workflow in the partition.

**Fix.** `Assignment.recordTaskLoss` records none for a closed run, which gets no further task.

**Test.** `FailedBuildsTest.terminationRecordsNoLossForOtherRuns` failed without the fix.

**Cost.** None.
