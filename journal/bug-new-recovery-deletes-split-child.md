# Recovering a parent deletes the last copy of the partition that split off

Found by an independent tester, a model, at 7b9fdc6.

Status: open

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

## Proposed fix

Before a replica that missed a split is destroyed or takes a snapshot, split off the other slots locally
as dormant replicas. It is enough to do so while the map shows the child without a leader. Alternatively,
let `recover CHILD` split its slots off the follower's replica, and refuse `recover PARENT` until then.
