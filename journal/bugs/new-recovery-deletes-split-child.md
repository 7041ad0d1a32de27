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

Before a replica is destroyed or replaced by a snapshot, `MissedChildFinder` lists the splits that it has
missed. The replica stops its Raft core and applies its whole log, since the last acknowledged entries may lie
beyond the commit index that it knows. One batch then stores the children as dormant replicas and the parent as
stateless. Only a child's own leader removes or replaces such a replica.

The first fix did so only if the map showed a child without a live majority. The map shows that seconds late, so
a loss just before the discard still deleted the last copy. The condition is gone. A snapshot is declined
until the node's map names the child, and the node fetches the map from the snapshot's sender.

That made dormant replicas common, and a review of them by the same developer, a model, found another bug. All start
their logs at index 1 and term 1. An older one that became a learner of a recovered one therefore took its
entries without a snapshot, and kept its own older rows. A dormant replica now takes only a snapshot.

## Test

All four cases of `MissedSplitTest.childSurvivesIfAnotherNodeIsTheSurvivorOfItsParent` failed without the fix,
as did seed 3 of the new scenario `partial-repair`. The script exits with 0.

These failed with the first fix: `MissedSplitTest.childSurvivesIfItsLastReplicaIsLostJustBeforeTheParentIsDiscarded`, both cases of
`childSurvivesASnapshotOfItsParent`, and `SplitTest.olderDormantReplicaDoesNotContinueTheLogOfARecoveredOne`.

## Cost

The report of `recover` names index 1 for a dormant replica, whatever it holds. From reading, it therefore cannot choose the
newer of two dormant replicas, which needs replication factor 5 or a move. A catch-up across a split takes one more
flush and snapshot offer.

## Checkpoints

A lead said that a dormant replica accepts its new leader's checkpoints. It receives them, and stores none. `Applier` needs their entries,
which the replica refuses. `FastForwarder` needs its configuration version, 1, which no leader's checkpoint of that group has. Nothing was
changed. `SplitTest.olderDormantReplicaStoresNoCheckpointWhileItAwaitsASnapshot` checks it.
