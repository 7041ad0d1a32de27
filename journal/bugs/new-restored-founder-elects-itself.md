# A volume from the one-node time loses sends although all peers are up

Found by an independent tester, a model, at 30cd3c5 and 9c9ce26.

Status: fixed. From 0.4.0, [its state file or a client](../rebooted-disks.md) stops a node that has no trace of its peers, and that none of them reaches

## Promise

P1, P8 and STORE-4. After a disk is restored, "the node does not vote until it has caught up" (docs/operations.md,
Failures). The case is not among the undetectable faults of docs/replication.md: one of three voters loses data, and both
peers remember a later position. [The fix of replication/04](replication-04-obsolete-configuration.md) calls such a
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

The fix found two more effects. A founder that has led the controller for a moment refuses the connections of the nodes that
its map lacks, so it served beside the cluster for ever. And its terms can equal those of the real group, so Raft can take its
log for a prefix of the real one.

## Fix

1. An only voter on a remounted disk asks its seeds and the nodes of its map who they are (`PeerProbe`). It does not
   campaign while one is silent, or is a member with a node ID that its map has not assigned. A fork skips its seeds,
   which may be those of its original. The replication factor is no evidence, since a one-node cluster has 3 or 5 too.
2. It then waits 3 s more, which covers the reconnection of a peer that it does not know.
3. A founder that leads alone and gets the hello of an unknown member with replicas records that in `membership`, and exits.
   The directory starts no node again and stays whole, so a fork can read what it acknowledged.
4. An only voter that hears of a later configuration of its group discards its replica and takes a snapshot, as
   it cannot tell whether its log is a prefix. This also covers a founder that led alone and then rebooted. What it
   acknowledged is then deleted, with a warning. One that has changed its map
   [exits instead](founder-map-replaces-cluster-map.md).

## What no rule can fix

In history A, a one-node cluster reboots. In history B, a snapshot is taken at that moment, the cluster grows, the
snapshot is restored, and no peer reaches the node: it is cut off, they are down, or they have removed it. If its seeds
name only itself and it has no witness directory, it has the same disk, settings and messages in both, for any time.
P7 demands service in A, and P1 forbids it in B. Waiting would need an operator after every reboot of a one-node cluster.

## Cost

Without a witness directory, a one-node cluster serves 3 s later after a reboot. If its seeds or map name a node that is
down, it waits for that node or for `mailrun confirm-disk`. One field each in `membership` and in the answer to `identify`.

## Test

`RestoredFounderTest` and `StaleDiskTest.restoredVolumeOfAFormerOnlyVoterCatchesUp`.
`RestoredFounderTest.isolatedFounderWaitsWithoutATraceOfItsPeers` is history B, and passes with the state file.
