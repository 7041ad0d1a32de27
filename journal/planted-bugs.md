# Planted bugs

## Problem

A fault test that passes says nothing until it is known to fail on a wrong system. A model that had
written none of the code planted 25 bugs, one at a time, in a copy of `0f03f9a`.

## Method

Each changed class was compiled alone and put first on the class path.

- **Simulator:** `mailrun simulate --count 200 --threads 1 --max-failures 1`. The seed in the table is
  therefore the number of seeds that it took. Survivors that can break a promise got 2,000 seeds.
- **Processes:** `mailrun verify faults --duration 40s --scale 0.15 --ignore-time-limits`, one run each,
  for nine bugs. Only two faults fit into such a run. The unchanged code passed it.
- **Unit tests:** the tests of the changed module, for the bugs that survived 200 seeds.

A dash means not run. Later commits draw other faults from the same seeds.

## Results

| # | Bug | Change | Simulator | Other tools |
|---|---|---|---|---|
| 1 | Ack before fsync | `WriteAheadLog.append`: no `sync()` | Seed 7, progress | Processes: **missed** |
| 2 | A follower acks before its sync | `Follower.acknowledge`: `host.send` for `sendAfterSync` | Seed 7, P4 | - |
| 3 | The leader counts its unsynced entries | `Leader.commitQuorumIndex`: `getLastIndex()` for `getDurableIndex()` | Seed 583, divergence | `entryCommitsOnlyWhenDurableOnMajority` |
| 4 | No directory sync for a new segment | `WriteAheadLog.createSegment`: no `syncDirectory` | Seed 1, progress | - |
| 5 | The log is released without a flush | `LogTruncator.flushIfDue`: `() -> {}` for `store::flush` | Seed 11, progress | - |
| 6 | An empty disk votes | `GroupLifecycle.addStatelessGroup`: never suspect | Seed 116, P8 | - |
| 7 | Suspect votes count | `Ballot.isWon`: `trustedCount++` | Seed 38, divergence | - |
| 8 | A rolled-back disk is trusted | `IncarnationLedger.accountsFor`: `true` | Seed 38, P8 | - |
| 9 | A vote is not stored | `DurableGroupState.writeTo`: no `setVotedFor` | **Missed** in 2,000 | **Missed**; now `DurableGroupStateTest` |
| 10 | An old term's entry commits by count | `Leader.commitQuorumIndex`: no `index >= firstIndex` | **Missed** in 2,000 | `entryOfEarlierTermIsNotCommittedByCountingReplicas` |
| 11 | A stale read | `ReadQueue.add`: read ID 0, so no confirmation | Seed 50, P8 | Processes: 373 stale reads, see below |
| 12 | A read does not wait for application | `ReadQueue.advance`: threshold 0 | Passes 200; harmless | Pass |
| 13 | A follower adopts a checkpoint after a gap | `CheckpointInbox.findNext`: `>=` for `==` | Seed 1, replicas differ | Processes: 433 of P1 |
| 14 | It adopts an uncommitted checkpoint | `Applier.followCheckpoints`: bound by the last index | Seed 1, crash | - |
| 15 | Timers fire on the local clock | `MajorityClock.getInterval`: the wall clock | Seed 3, P6 | - |
| 16 | A timeout starts at the earliest bound | `Waits.openWait`: `now()` for `latest()` | Seed 3, P6 | - |
| 17 | A late event wins | `PartitionEngine.applyToRun`: a send expires nothing | Seed 5, P7 | Processes: 960 of P6 |
| 18 | `closeOnTimeout` closes nothing | `Waits.recordOutcome`: `&& false` | Seed 2, P3 | Processes: 874 |
| 19 | A new leader misses unstored due entries | `Partition`: no `announceUnstoredRuns()` | Seed 11, progress | Processes: 20 runs never close |
| 20 | No dedupe after close | `Sends.applySend`: `&& !run.isClosed()` | Seed 1, P2 | Processes: 270 refused but stored |
| 21 | A closed run accepts sends | `Sends.checkAdmission`: no `isClosed()` refusal | Seed 2, P3 | - |
| 22 | "Unknown" is answered as a refusal | `Proposer.abort`: `NOT_LEADER` for `UNKNOWN` | Seed 24, P3 | - |
| 23 | A command for a moved slot is applied | `PartitionEngine.apply`: no slot check | Passes 200; second fence | `halfOfASplitInheritsTimeAndPolicyAndRedirectsOtherSlots` |
| 24 | A commit's position is not checked | `Tasks.isCurrent`: no position | Passes 200; second fence | `staleCommitRecordsNothing` |
| 25 | A stale worker's commit is accepted | 24, and a silent worker keeps its connection and tokens when its tasks move | Seed 149, P4 | Processes: P2 and P4 |

## The survivors

- **9 survived everything.** The core's tests cover a stored vote, but nothing covered the record that
  stores it. A second vote needs a restart between the requests of two candidates in one term, and
  pre-votes make two such candidates rare. The new test cuts the power after writing each field.
- **10** needs a follower to acknowledge an old entry without the new leader's no-op, and then two
  more leader changes. The simulator did not reach that; the scripted test does.
- **12 cannot give a wrong answer.** Only leaders acknowledge, they do so after applying, and a new
  leader serves nothing before it has applied its first entry. The wait matters only if that changes.
- **23 and 24** are behind a first check: a request is routed by slot, and a commit needs a live task
  token. I had expected 24 alone to fail the simulator. It took the removal of the token check too (25).
  No test released a task and then used its token; `releasedTaskCannotCommitAheadOfItsNextHolder` does now.
- **1 cannot be seen by killing processes,** because the page cache survives. That needs the simulator or
  a real power loss.
- **11 passed the first process run,** whose two faults were a kill and a frozen worker. With
  `--faults pause-leader --rate reads=100 --duration 80s`, 373 of 140,971 read checks failed. A short run
  proves little; the default run injects every fault once.
