# A node that missed a correction brought the old time back

Found by a model, from a tester's lead, in `ClockSimulation`. Promises: P6, TIME-9.

Status: fixed in 0.4.0 by [explicit corrections](../explicit-time-corrections.md): readings of a lower epoch are ignored. The rest of this note describes 0.3.0.

**How it showed.** Cluster time was an hour ahead. One of three nodes was cut off and kept running, contrary to the documented
procedure, while the others restarted with right clocks. If it rejoined while another node was down or starting, time was an hour ahead again.

**Cause.** Without a majority's vote, the later of two disjoint agreements won. A starting node took the time of the first peer to answer.

**Fix.** The earlier agreement wins if a majority of all wall clocks confirm it. For its first 0.5 s, a node does not take a
time that is over 1 s ahead of both its own wall clock and the peer's.

**Failed attempt.** With the peer's wall clock alone as the condition, `MajorityClockTest.restartedNodeGetsTimeFromSurvivorWithWrongClock` failed.

**Test.** Both cases of `WitnessTest.nodeThatMissedACorrectionDoesNotRestoreItsTime` with three nodes failed without the fix.

**Cost.** While most wall clocks have stepped backward, a restarted node gets time 0.5 s later.

**Still open.** If the node's wall clock is still ahead, its peer looks like one whose clocks both stopped, and following that peer would make
new timeouts early. `WitnessTest.nodeWithAFastWallClockThatMissedACorrectionDoesNotRestoreItsTime` is expected to fail. A starting node that reaches only the
old node takes its time too, as in any rolling restart.
