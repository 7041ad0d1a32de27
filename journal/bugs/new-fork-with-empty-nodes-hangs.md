# A fork never resumes if a partition's majority has no copy

Found by an independent tester, a model, at 30cd3c5.

Status: fixed

## Promise

FORK-1: "the fork resumes from the newest ones, once every node that was alive is up. Start a node that has no copy
with an empty directory" (docs/operations.md, Drills and moves).

## How it showed

One of three directories is copied and forked, and the other two nodes start empty. All three join, but no group elects
a leader. `cluster status` shows "no controller answered", and the forked node logs no reason.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/fork-with-empty-nodes-hangs.py
```

| Build | Forked copies | Runs | Result |
|---|---|---|---|
| 30cd3c5 | 1 | 2 of 2 | No read is served 40 s after all nodes have joined |
| 30cd3c5 (`CONTROL=1`) | 2 | 1 of 1 | Resumes |
| ea95f00 | 1 | 1 of 1 | Resumes |

No data is lost: `cluster recover --accept-data-loss` of partition 0, and then of every other partition, brought back
all 20 runs. The section on forks does not mention that step.

## Cause

Since cc0ab03, `Ballot.isWon` refuses a unanimous vote with a quorum of lost voters. Only a forked directory turns its
losses into `UNVERIFIED` (`IncarnationLedger.recordFork`). An empty node has no such mark, so its members are `LOST`.
In a larger cluster, two nodes without a copy would stop the partitions that they share.

## Fix

A fork elects no leader before every node has answered its poll for log positions. That poll now marks a disk
that started empty as forked (`acceptMissingCopy`), so its members are unverified. A peer's evidence that the
node had synced data in the fork still makes them lost.

## Test

All three cases of `ForkTest.forkResumesIfTwoReplicasOfAGroupHaveNoCopy` failed without the fix. The script exits with 0.
