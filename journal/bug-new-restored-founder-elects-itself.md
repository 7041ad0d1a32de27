# A volume from the one-node time loses sends although all peers are up

Found by an independent tester, a model, at 30cd3c5 and 9c9ce26.

Status: open

## Promise

P1, P8 and STORE-4. After a disk is restored, "the node does not vote until it has caught up" (docs/operations.md,
Failures). The case is not among the undetectable faults of docs/replication.md: one of three voters loses data, and both
peers remember a later position. [The fix of replication/04](bug-replication-04-obsolete-configuration.md) calls such a
snapshot undetectable, but its script cuts the node off. Here no link is cut.

## How it showed

A one-node cluster has a volume snapshot, and grows to three nodes. The first node is stopped, restored from the snapshot
and started, while four clients send to it. It has no witness directory.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/restored-founder-elects-itself.py
```

| Snapshot | Runs | Result |
|---|---|---|
| From the one-node time | 8 of 8 | The node exits with a `DivergenceException`, and exits with status 70 again at its next start |
| The same runs | 3 of 8 | Before that it acknowledges 4 to 8 sends, which are all lost. In one run, 8 reads got 404 for an acknowledged run |
| From after the growth (`CONTROL=1`) | 1 of 1 | The node catches up; 0 of 938 sends are lost |

The loss is a race with the peers' reconnection. It showed in 3 of 5 runs at 9c9ce26 and in 0 of 3 at 30cd3c5.

## Cause

The remounted replicas are unverified, and their configuration has one voter. `Ballot.isWon` takes the node's own vote as
unanimous, so it leads at once and commits an entry at an index that the real group has used. Its disk knows no peer, so
`PeerLinks.isAwaitingWitness` does not wait. The peers' evidence arrives afterwards, and marks the replicas as lost, but
their commit index stays, so the real leader's entries contradict it at every start.

## Proposed fix

Let an unverified only voter ask its seeds, and wait one reconnection interval of its possible peers, before it campaigns.
Let a lost replica that a leader contradicts discard its state instead of stopping. List what remains, a restored founder
that is cut off, among the undetectable faults.

## Test

`StaleDiskTest.restoredVolumeOfAFormerOnlyVoterCatchesUp` is expected to fail. No fix was attempted.
