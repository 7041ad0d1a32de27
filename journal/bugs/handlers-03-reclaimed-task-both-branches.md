# A reclaimed task executed both branches of a change

Found by an independent tester, a model. Promise: DEPLOY-3.

**How it showed.** A worker of the new build was paused before it committed a version marker. An old build got the run and died in the old branch. The first worker reclaimed its task and executed the new branch.

**Cause.** A reclaimed task kept the earlier builds of its first delivery.

**Fix.** The leader determines the earlier builds again at a reclaim. `StaleChoices` refuses a first commit whose version or key scheme contradicts them, and the run gets a new task. No step precedes such a choice, so none repeats. Refusing the reclaim itself would repeat running steps at each leader change of a mixed fleet. The check is on the node, so it also covers earlier workers.

**Test.** `DispatcherTest.reclaimedTaskRecordsNoVersionAfterAnotherBuildLostTheRun`, which failed without the fix. The tester's script exits with 0.
