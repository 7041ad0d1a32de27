# `cluster status --wait` succeeded while a node was down

Found by an independent tester, a model, on ea95f00.

**Symptom.** `cluster status --wait` exited with 0, 0.6 s after a node had exited.

**Cause.** The controller judged reports of up to 5 s ago, from before the node had stopped.

**Fix.** The status has `reportAgeMs`, the age of the oldest report of a node that is not dead. `--wait` needs one from after its own start.

Not built: calling every node for each status, which opens 1,000 connections at 1,000 nodes.

**Cost.** `--wait` takes up to 1.5 s longer, or 2.5 s with relayed reports.

**Test.** `OperatorCommandsTest.waitIgnoresReportsFromBeforeTheCommand` and `LostMajorityTest.statusTellsThat…` force the order.
The tester's script, which races: exit status 0.
