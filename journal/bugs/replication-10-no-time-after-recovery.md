# The only survivor accepted nothing after a recovery

Found by an independent tester, a model, on ea95f00.

**Symptom.** After all recoveries had succeeded on the last of three nodes, it accepted no send and logged nothing.

**Cause.** Banned nodes stay in the map until their replicas have somewhere to go, and counted toward the quorum of clocks.

**Fix.** They no longer count. `No cluster time` is also logged while peers are silent.

**Cost.** Time rests on a majority of the remaining clocks.

**Test.** `LostMajorityTest.theLastOfThreeNodesHasClusterTime…`. The tester's script: exit status 0.
