# A run that was parked during the upgrade got a second key, or executed both branches

Found by an independent tester, a model. Promise: STEP-2, DEPLOY-3.

**How it showed.** 16 of 16 runs that a 0.1.0 worker had parked in their first step repeated it under a new key on the next build, or took the new branch after the old one.

**Cause.** Version 1 replaces the time at which a run became runnable by its retry time. That lies after the loss, so the build ledger reported no earlier build.

**Fix.** For a failing run without a key scheme, `Tasks.getRunnableSince` goes back by the longest retry delay, 16 minutes, but not before the run's start. From version 3, `resume` stores that time.

**Cost.** Such a run takes version 0 of a new change also if another build lost a task in those 16 minutes.

**Limit.** A `resume` that version 2 has applied left no trace of the failure, and is not covered. Going back to the run's start was tried first; it would keep every long run of 0.1.0 that fails once on the old branch.

**Test.** `FailedRunUpgradeTest`, which failed without the fix. The tester's script exits with 0.

**Still open.** Expected to fail: `FailedRunUpgradeTest.resumptionAtVersion2KeepsTheEarlierBuild`.
