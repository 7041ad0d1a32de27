# A restarted node stores its leaders' checkpoints

The history in memory was removed in aba99aa. [catch-up.md](catch-up.md#retained-checkpoints) describes its successor.

## Problem

A node with 5M runs must serve within 10 s of a restart. On the twelve VMs it took 14.9 s, and 41 and
136 s when traffic reached all runs ([fleet-load.md](fleet-load.md)). The local test had passed, with
a benchmark that had no `--steady-state` and no purges.

With both, and the restarted node on one core, it reproduced: ready after 16.1 and 20.8 s (bf0ca62, the
second under a profiler). The first timeline:

| Seconds from launch | What happened |
|---|---|
| 0 to 3.8 | JVM, RocksDB, and the scan of about 400 MiB of log |
| 3.8 to 7.9 | Execution of the entries since the last flush |
| 8 to 14 | Execution of the entries that it had missed. The backlog *grew*, from 25,000 to 30,700 entries |
| 14 to 19 | The backlog fell to under 1,000 |

In its first 15 s, the compilers took 6.1 s of CPU, the loop 4.2, cold reads 1.8 and store writes 0.3.
A warm leader of a third of the partitions spent 37% of a core on cold reads alone, and 8% on storing
the rows of all of them. Execution of all partitions is therefore about as fast as the traffic, and no
tuning of it would be enough. The node had to stop executing.

## Options

| Option | Judgement |
|---|---|
| Deeper read-ahead | The reads use CPU and do not wait. Not built. |
| One partition at a time | The same total work, and [no gain](catch-up.md) when it was tried. |
| Open the ports earlier and forward | Moves the definition of "serving", and adds load to a cold JVM. Not built. |
| RocksDB's own log | Covers only the time before the crash. Not built. |
| Checkpoints in the shared WAL while a member is down | Would triple the synced bytes just when a node is down. Not built. |
| Checkpoints in unsynced files | Could cover minutes, but competes for an 8 GiB disk. Not built; it is the next step for long outages. |
| **Checkpoints in memory outside the heap** | Built in e8d95eb. |

## Design

- **Followers keep them too.** The node that restarts led some groups, and lost its own checkpoints
  since its last flush. Only its successors can return them.
- **The leader pushes.** Heartbeat replies already carried the applied index, so there is no new
  message, and the follower's inbox stays a queue. A request for a range would have needed a sorted
  inbox and retransmission. A lost checkpoint is still a gap that the follower executes.
- **Outside the heap**, because about 10 MB/s that live for 10 s would all be promoted.
- **A full history keeps its oldest checkpoints** for a member that is down. The member frees them
  quickly, and the gap after them has a fixed size. If the newest were kept, the member would chase a
  moving window at the speed of execution.

The follower changed in three ways, whose gains were not measured apart. At start-up it no longer must
execute its whole log, but only up to a membership change or split. Execution for lack of checkpoints
ends when one arrives. It also waits 3.2 s for one instead of 1.2 s: a saturated leader's checkpoints
were up to 2.6 s late, and the followers' execution then kept all nodes saturated.

## Result

[Performance of 0.1.0](performance-0.1.0.md#restart-and-catch-up) has the method. "Before" is 9cde89e with
the `replication` module of a499841. The two alternated on one cluster. Seconds from the launch:

| Cores, downtime | | Ready | Caught up | Leads a partition |
|---|---|---|---|---|
| 2, none | Before | 5.4; 14.3; 8.1 | 7.6; over 20; 10.8 | 9.3; over 20; 13.7 |
| | 9cde89e | 3.8; 5.3; 4.6 | 3.8; 5.9; 4.7 | 7.1; 8.6; 7.4 |
| 1, none | Before | 16.9; 35.1; over 40 | 21.6; over 40; over 40 | 17.8; 30.5; over 40 |
| | 9cde89e | 7.3; 9.4; 5.6 | 31.2; 16.5; 7.7 | 10.0; 11.1; 8.9 |
| 2, 20 s | Before | 42.5; 35.4; over 60 | 43.9; 37.3; over 60 | 47.2; 40.1; over 60 |
| | 9cde89e | 10.6; 8.0; 10.5 | 13.1; 8.6; 11.9 | 14.2; 11.9; 14.6 |

The machine was busy, and its speed varied: the same start-up took 3.3 to 5.9 s on one core. The
"after" rows include 6bf1655, which parses the log without copying its entries. Parsing was 0.37 s of a
0.8 s scan in a profile before that commit; its gain was not timed alone. The history itself took 46 of
9,869 CPU samples of a node at 40,000 sends/s. The VMs were not measured again.

The code passed 15,000 simulator seeds, and 3,000 more after a rebase. To see whether they reach it, I
made the history return checkpoints without rows: 144 of 200 seeds failed.

## What is left

- **Long outages.** The traffic made about 10 MB/s of checkpoints, so on three nodes the history lasts
  for roughly half a minute. With one core, the first version was not ready 80 s after an outage of 85 s,
  and later versions took 38 and 51 s after one of 25 s. In a larger cluster a leader has fewer groups
  with the missing member, so its history should last longer. That was not measured.
- **On one core, the optimizing compiler starves the store thread**, which gets nice 5 when the ports
  open. A trace showed checkpoints queued, and stored only as fast as they arrived. If the node then
  takes a leadership it falls behind again, which is the 31.2 s above.

## The compiler at nice 5: not adopted

The compiler threads were given a nice value 0.7 s after the launch, on one core. Each run ended at 17 s.

| Nice value of C2, C1 | Ready, s | Caught up, s |
|---|---|---|
| 0, 0 | 6.8; 7.9 | Over 17; 13.9 |
| 5, 0 | 4.7; 6.0 | 5.3; 7.6 |
| 10, 5 | 8.8; 6.4 | 11.5; 7.6 |

The second row is a gain, but it also changes how every node warms up. At 40,000 sends/s on new nodes,
the ack p99 of seconds 10 to 18 was 934 and 88 ms without it, and 219 and 516 ms with it. The machine was
too busy to tell the two apart, so it needs another comparison on an idle one.

## What went wrong

- The first follower executed whenever its inbox was empty and its backlog was above 8 MiB, which is
  normal between two ticks of a catch-up. A unit test showed 324 of 500 commands executed. That rule
  now waits two checkpoint intervals, in the first minute after a restart.
- That wait at first applied to every follower. In a burst, both followers then took no entries while the
  leader waited for their reports to send the next checkpoint, and commits stopped for 0.4 s. The 100,000
  seeds and a 30-minute fault run passed; the simulator's `busy-completion` scenario failed 4 of 10.
- Groups with all members up at first kept their share of a full history, so a group that needed the
  memory could not grow. They now yield one checkpoint a tick.
- A node that is preparing to lead a group executes its log. It did so even with checkpoints queued.
- The simulator's shutdown bug ([simulator.md](simulator.md)) resisted my first test too. The shutdown
  must begin while the split's store write is in flight, not after it.
