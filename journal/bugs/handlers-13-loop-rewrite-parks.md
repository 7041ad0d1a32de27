# Rewriting a Java loop as `loop` parked runs during the deploy

Found by an independent tester, a model. Promise: SCOPE-4.

**How it showed.** The old build departed from the history at the new build's loop record. Up to 5 of 21 runs parked.

**Cause.** The leader tried other builds only after a divergence at a version marker. Any other failure of one build counted as the run's.

**Fix.** `AssignmentTable.recordDecline` treats each failure that would park a run at once as a decline, while some node has a build that has not declined it. The retry after an ordinary exception also goes to a build that has not failed, so the five failures that park a run reach up to five builds.

**Cost.** A run that no build can execute takes one task on each before it parks, and a step whose result none can record executes on each.

**Test.** `DispatcherTest.runParksOnlyAfterEveryAttachedBuildHasFailed` and `retryAfterAnExceptionWaitsForAnotherBuild`, which failed without the fix. The tester's script exits with 0.
