# Recovering a parent deletes the last copy of the partition that split off

Found by an independent tester, a model, at 7b9fdc6.

Status: fixed

## Promise

RECOVER-3: a recovery keeps the most complete survivor. "A survivor that missed a split also holds the
slots of the partition that split off. Recover its own partition first, as the refusal says. The other
slots then wait on it" (docs/operations.md, A lost majority).

## How it showed

Four nodes hold 80 runs. A follower is down while partition 4 splits from 3, and stays down beyond
`repair-delay`. The spare node has received partition 3, but not yet 4, when the two other replicas are
lost. The follower returns with its disk. `recover 4` answers "Node 2 holds these slots, but has missed
their split; recover partition 3 first". After `recover 3`, it answers "No usable replica is left".

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/recovery-deletes-split-child.py
```

| The two replicas are lost | Runs | Survivor of partition 3 | Lost runs |
|---|---|---|---|
| Between the repairs of parent and child | 2 of 2 | The spare node | 26 of 80 |
| Before any repair (`CONTROL=1`) | 1 of 1 | The follower | 0 |

The follower logs `Destroying the replica of group 3` about a second after `recover 3`, whose report names
only the slots of partition 3. The child has the highest ID and is repaired last, so with real data the
window lasts for most of the repair.

## Cause

Only a forced replica splits off its children as dormant replicas (`Reconciler.splitGroup`). Here the
spare node has the longer log and is forced. The follower is no longer a member, so the new leader
confirms its removal, and `Reconciler.onRemovalConfirmation` destroys the replica with all its slots.
From reading, a snapshot of the parent would replace those slots too, if the follower were still a member.

## Fix

Before a replica is destroyed or replaced by a snapshot, `Reconciler.findMissedChildren` lists the finished
splits that it has missed. If the map shows one of them without a live majority, the replica stops its Raft
core and applies its whole log, since the last acknowledged entries may lie beyond the commit index that
it knows. One batch then stores the children as dormant replicas and the parent as stateless.

The decision uses the node's map. A snapshot that arrives before the map shows the loss still replaces the
slots. That needs a parent that has kept its majority on other nodes than the child's. The simulator shows
the loss for a replica that was removed from the parent. Expected to fail:
`MissedSplitTest.childSurvivesIfItsLastReplicaIsLostJustBeforeTheParentIsDiscarded`.

## Test

All four cases of `MissedSplitTest.childSurvivesIfAnotherNodeIsTheSurvivorOfItsParent` failed without the fix,
as did seed 3 of the new scenario `partial-repair`. The script exits with 0.

## Cost

The report of `recover` names index 1 for a dormant replica, whatever it holds.
