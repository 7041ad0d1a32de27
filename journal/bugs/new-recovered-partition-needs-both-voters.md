# A recovered partition stops if its second voter fails before it has a third

Found by the simulator at a97086a8: `damaged-majority-with-faults`, seed 9100236, one of 300.

Status: fixed

**How it showed.** `progress: timed out after PT30S until every command is answered`. Sends got retryable or unknown answers.

**Cause.** After `recover`, the controller adds voters one at a time. Group 1 had the voters 2 and 4 and the learner 3 when node 4 lost power,
0.4 s after the recovery, and the scenario kept that node down. One of two voters is no majority, so this may lie outside P7.
The scenario is unchanged.

**Fix.** Growth from one node already promoted two learners at once, but only if the map listed a single replica, and after a recovery it lists three.
`Reconfiguration` now decides from the group's own voters: an odd number grows by two whenever the cluster has enough live nodes. The special case in `Reconciler` is gone.

**Cost.** The group stays on one voter until its second learner has caught up. With only two live nodes it still takes two voters, so that it acknowledges on two disks.
If a third node is live but has no space, it stays on one voter and a learner.

**Tests.** `LostMajorityTest.recoveredPartitionNeverHasTwoVoters` sees two voters without the fix. Other changes have shifted
the seed, which passes without the fix too, so no test runs it.

**The scenario's operator stopped too early** in seed 198. A group whose two followers had lost data still had its leader, which stepped down afterwards, and nobody recovered it.
The operator now continues while a leader has a suspect majority.
