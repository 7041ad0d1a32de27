# Two emptied nodes elected a lagging third

Found by an independent tester, a model. Promise: P1, P4.

**How it showed.** Two of three directories were deleted while the third node lagged. The partitions resumed by themselves, 20 of 20 sends were gone, and a completed run completed again.

**Cause.** A unanimous vote won however many voters were suspect. A leader likewise refilled a suspect majority once every voter held one entry, although that majority could have had a later leader.

**Fix.** A suspect replica is now *lost* or *unverified* (`Trust`), durably and in its messages. Both unanimous rules need fewer than a quorum of lost voters. A copy of files counts as lost, because two copies from one moment would otherwise vouch for each other. A fork is the operator's consent: its replicas are unverified, and it forgets the marks of the original cluster.

**Cost.** The operator must run `recover` even if the survivor was complete, or `confirm-disk` after copying current directories. New fields in the WAL and the vote; earlier releases ignore them, and their suspects count as lost. A candidate of an earlier release still follows the old rule.

**Test.** `RecoveryTest.lostQuorumElectsNobody` and `leaderDoesNotRefillALostQuorum`, `StaleDiskTest.quorumThatLostDataWaitsForARecovery`, and the simulator's `damaged-majority` and `missing-volumes`. The tester's script exits with 0.

Two tests expected the automatic resumption and were replaced. The random schedule no longer damages a majority; the new scenario does, and runs `recover`.
