# The loss of one zone stops every partition that is in the middle of a move

Found by an independent tester, a model, at b5529c9.

Status: fixed

## Promise

MEMBER-2: sends, timeouts and failover go on after the loss of one of three zones (docs/guarantees.md,
Promises). No assumption excludes a cluster that is growing, balancing or draining.

## How it showed

Six nodes are in three zones. An operator drains one node, whose replicas move to the other node of its
zone. That zone is killed while the status shows four in-sync voters for a partition. The other four
nodes stay healthy, and 20 s later each of 120 runs gets one send.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/zone-loss-during-move.py
```

| The zone is lost | Runs | Failed sends | Controller |
|---|---|---|---|
| During the drain | 3 of 3 | 6 of 120 | Unavailable |
| During the drain, with five replicas on nine nodes (`REPLICAS=5`) | 1 of 1 | 5 of 120 | Available |
| After the drain (`CONTROL=1`) | 1 of 1 | 0 | Available |

The state is common: in the control run, 60 of 170 samples of the drain had such a partition. The
controller group moves in the same way. A group stays without a majority until the zone returns. If it
never does, only `recover --accept-data-loss` is left.

## Cause

`Reconfiguration.chooseNext` promotes the new voter before it removes the old one. With three zones and
three replicas, every move stays within a zone, so the voters are a, a', b and c. A majority is three, and
zone a holds two. With five replicas, a zone of two becomes three of six. The state lasts at least one pass
of the `Reconciler` (1 s). If the old voter leads, it lasts until `LeaderPreference` has replaced it,
one group every 2 s. If any desired voter is out of sync, it lasts until that one has caught up.

## Fix

From state machine version 3, the promotion enters a joint configuration (`Membership.jointVoters`), whose
quorum is a majority of the old voters and a majority of the new ones. The removal of either node ends it. If
the target changes meanwhile, `Reconfiguration` removes a failed one of the two, or makes both ordinary voters
once a majority of all is in sync.

Moves before version 3, and those of a group with an even number of replicas, still use single changes.

## Test

Both cases of `ZoneLossTest`, a partition and the controller group, failed without the fix.
`RandomizedSafetyTest` runs another 1,000 seeds with replacements. The script exits with 0.

## Cost

A second format of the membership entry, which earlier releases cannot decode. A group that loses the disks of
a majority of either voter set during a move needs `cluster recover`.
