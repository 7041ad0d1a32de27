# A run that failed before the upgrade executes both branches at its reset

Found by an independent tester, a model, at 9164e0ac.

**How it showed.** On nodes of 0.4.0, a worker died in the old branch, and the next build failed the run before the call. A reset after the upgrade executed the new branch.

**Cause.** `runnable_since == 0` was taken as proof that no task was lost, but a failure keeps that field only from version 5.

**Fix.** A failure from version 5 sets `records_lost_task`. Without it, a reset stores the time from the last entry to the failure as the range of a possible loss, and the run parks at a change if the ledger has one. If the failing commit had an entry, as for a failed step, no task lies between them.

**Cost.** Three bytes in a failed run. The leader changes of an upgrade count as losses, so most such runs park at each later change. Version 0 was rejected, since it would skip new code without evidence.

**Open.** A reset on nodes of 0.4.0 has kept nothing of what it discarded.

**Test.** `EarlierFailureResetTest.failureBeforeVersion5MayFollowALostTask`.
