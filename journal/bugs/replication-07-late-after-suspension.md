# Timeouts were late by the length of a suspension

Found by an independent tester, a model, on ea95f00.

Status: fixed if a worker keeps running; open otherwise.

**Symptom.** One or two nodes were suspended for 20 s while the others rebooted. A timeout was 20 s late.

**Cause.** No node's monotonic clock spanned the suspension, so it looked like a wrong step of the wall clocks, which is quarantined.

**Fix.** Workers carry the nodes' lower bound forward on their monotonic clocks (`TimeWitness`). A node steps to its wall clock
if that has gained over 2 s, and both a worker and the majority of wall clocks confirm the gain. A wrong step stays quarantined.

**What remains has no fix.** If the workers stop too, or attach only afterwards, a suspension by S and a step of all wall clocks by S
give the same readings and messages. One needs the step followed, and the other would then fire early. Late is the safer error. A restart
of all nodes ends the lag. The simulator allows lateness for a lag only if no worker ran throughout.

The same holds for `MajorityClockTest.suspendedSurvivorTakesTheTimeOfRebootedNode`. Node 3 is down and node 2 has just booted.
Either node 1 was suspended for 10 minutes, or both wall clocks stepped by 10 minutes. In both, node 1's wall clock has gained
10 minutes on its monotonic clock, node 2's agrees with it, and node 2's uptime is new. The proof rests on the promise that a step
of a majority is ignored for 15 minutes.

**Cost.** A field in the frames between nodes and workers. Workers of earlier releases are no witnesses.

**Test.** `WitnessTest.witnessEndsLagBesideRebootedNodes`. Expected to fail: `lagEndsWithinFiveSecondsWithoutAWitness`.
The tester's script: exit status 0, with timeouts 0.08 and 0.04 s late.
