# A second node that dies just after its join stops a one-node cluster

Found by an independent tester, a model, at d1b54075. ea95f00 has it too.

Status: fixed

## Promise

TIME-6: with half or more of all nodes down, partitions with a majority of replicas keep time. Also P7.
docs/time.md contradicts that for this case: a node that hears from no peer for 3 s has no interval.

## How it showed

A second node joins a one-node cluster, and is killed as soon as the status lists it. It is no voter yet.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/dead-joiner-stops-single-node.py
```

| Build | The second node is killed | Runs | Result |
|---|---|---|---|
| d1b54075 | After its join | 2 of 2 | 40 of 40 sends fail, 25 s later and in the other run 150 s later |
| ea95f00 | After its join | 1 of 1 | The same |
| d1b54075 | Before its join (`CONTROL=1`) | 1 of 1 | All are accepted |

The status shows every partition as `healthy`, led by the first node. `remove` is refused because of the replication
factor, and `recover` because the group has a majority. No data is lost.

## Cause

From reading, `ClockPeers.choosePeers` counts every node of the map that is not banned, so the quorum of clocks is two
from the join on. `MajorityClock.updateAgreement` confirms a held agreement only while a peer answers, even on a node
that is the only voter of its groups.

## Fix

- The only voter of a partition holds its agreement without a peer. A held interval only widens, so no timeout is early.
- The only voter of all groups does not count dead nodes, so it also establishes time after a restart or a pause.
- While the map has one voter, the other nodes count only its clock. So joiners cannot establish a time of their own.

`remove` is still refused, as MEMBER-7 promises. It is no longer needed to restore service.

## Test

`ControllerTest.onlyVoterKeepsClusterTimeIfAJoinerDies` failed without the fix. `ClockPeersTest` checks the members.
The script exits with 0.

## Cost

If the voter restarts before it has marked the joiner dead, it has no time until it does: 20 s in one measurement.
While all joiners are dead, its wall clock alone decides, as before their join.

From reading: if the dead node is a voter of only some partitions, the others keep time until the first node restarts or
is paused. It then has no majority of clocks, and waits as TIME-7 says.
