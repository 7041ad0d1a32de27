# Placement and the controller

Planner figures come from `ClusterModel` in the cluster module's tests, which completes each plan
before the next round. "Imbalance" is the largest distance of a node's load from the mean.

## Problem

Replicas and leaders must follow the nodes as they come and go, from 3 to 1,000, under load. Packets
cost far more than bytes, so every additional peer of a node dilutes its batches. The controller must
stay off the data path.

## Who carries out a move

| Option | Assessment |
|---|---|
| The controller sends each step and records its progress | Five commits per move, and recovery code for each step. A late command can undo a newer one. |
| **The controller commits only the goal** | Chosen. Two commits per move. Each leader compares its group with the map five times a second and takes the next step, so there is no progress to recover. |

The cost is that a leader may act on a stale map. Three rules bound the harm:

- A leader changes members only while a controller acknowledges its reports.
- A replica is deleted only when its group's leader confirms a committed configuration without it.
  Deleting by the map alone would let a node with an old map delete a replica that it has just been
  given.
- A split enters the map *before* it is applied, with both halves on the same nodes. Requests are
  routed by slot, so they work before and after. In the other order, a controller outage between the
  two steps would leave the new half unroutable.

The controller's log holds finished map deltas, not commands. Planning is therefore not part of a
replicated state machine: it runs off the loop, and may change between releases.

## Copysets

The first layout is a ring that alternates zones. Each node leads its partitions on itself and its
two successors. For 1,000 nodes and 4,000 partitions, over 2,000 random failures each:

| Layout | 10 nodes fail: some partition loses its majority | Mean number of such partitions | The same, with 100 nodes |
|---|---|---|---|
| Ring, 4 peers per node | 18% of trials | 1.2 | 111 |
| Random, about 24 peers | 65% | 1.0 | 111 |

Copysets make outages rarer, not smaller on average. Cutting off a random tenth of the nodes stops
2.8% of the partitions in either layout; only zones or five replicas change that.

Later moves prefer nodes that are peers already, and balancing stops at 16 peers. That rule alone:

| Growth | Peers without it (mean, max) | With it | Moves without | With |
|---|---|---|---|---|
| 3 to 12 | 7.0, 10 | 6.3, 8 | 108 | 111 |
| 6 to 120 | 21.3, 29 | 11.3, 16 | 1,472 | 1,422 |
| 850 to 1,000 | 10.3, 28 | 5.6, 13 | 1,740 | 1,779 |

Replica imbalance was at most 8% in all six. At 1,000 nodes the rule raised leader imbalance from 16%
to 22%. A cluster formed at its final size has a third of the peers of one that grew twentyfold.

## Balancing

Growing from 3 nodes to each size from 4 to 40, and then 200 rounds with ±5% noise on 10 nodes:

| Variant | Leader imbalance (mean, max) | Replica imbalance (max) | Noisy rounds that changed the map |
|---|---|---|---|
| Single leader transfers | 19%, 34% | 9% | 0 |
| Chains of transfers, any improvement | 14%, 27% | 8% | 198 |
| Chains, gap of 1.3 partition weights | 14%, 23% | 9% | 1 |
| **Chains, gap of 1.45** | 14%, 23% | 9% | 0 |

Leader balance misses 20% at some sizes, because one partition is a fifth or more of a node's
leadership. 3 to 12 to 6 ends exactly even.

A partition's weight is its measured load plus an assumed load by slots, which keeps disks balanced.
With 25% assumed load, a skewed workload stayed up to 24% out of balance; with 10% it is under 20%.

## Reports and map traffic

Reporting directly would give the controller 1,000 connections. Blocks of 32 nodes report through
their first live node instead, and deltas travel back down the same tree. With 850 members on virtual
time, with real Raft groups:

| | Connections of the controller | Median node | p99 |
|---|---|---|---|
| Just after formation | 98 | 5 | 34 |
| After a controller failover | 57 | 5 | 35 |
| After a cut-off tenth returned | 161 | 5 | 35 |

All nodes were ready 2.2 s after `init`. The map had 123 kB. The peaks are nodes that fell back to
direct reports; their connections close when idle. The controller's death marked no other node dead.

A planning round at 1,000 nodes took 20 to 100 ms, including the model's own work. That is too long
for a loop that serves sends, so planning runs on an executor.

## Real processes on one machine

`mailrun bench` checked every run. Other work shared the 16 cores (load average 30 to 65), so the
latencies show contention, and do not test the target of ack p99 ≤ 100 ms.

| Run | Sends | Wrong, refused | Ack p50, p99, max | Times |
|---|---|---|---|---|
| 3 to 12 to 6 nodes, 200,000 runs, 5,000/s | 549,920 | 0, 0 | 38 ms, 406 ms, 1.6 s | Settled after 73 s and 32 s. At 12 nodes, replica load was within 9% of the mean. |
| Rolling restart of 9 nodes, 1,500/s | 255,840 | 0, 0 | 50 ms, 815 ms, 4.5 s | |
| 39 to 42 nodes; all 5 controllers and one more node killed; one of 3 zones killed; 600/s | 77,330 | 0, 0 | 83 ms, 440 ms, 2.9 s | Settled 9 s after `init`. At most 41 peer connections per node. |

On the 9 nodes, without load and with `--repair-delay 5s`, a destroyed node's 12 replicas (about
38,000 runs) were restored 25 s after the kill, of which 15 s were the timeout and the delay.

## Growing under load, on separate machines

3 to 12 to 6 nodes of 2 cores, at 10,000 sends/s, once per row. The rows also differ by unrelated
changes, among them the collector, so the gains are not those of one change alone.

| Commit | Change | Ack p99 | Max | Refused | To 12 nodes |
|---|---|---|---|---|---|
| `75b2f9f` | Split first, 6 at a time; a leaving leader hands over at once | 1,106 ms | 16.5 s | 2,399 | 84 s |
| `b3d6ac6` | Only a follower that has applied the log takes over; clients leave a node that lost the slot | 545 ms | 2.2 s | 5,350 | 82 s |
| `00caa64` | Move first, then split one partition per node at a time | 81 ms | 0.5 s | 0 | 67 s |

Splitting first looked right, because it makes each move small, and a split copies no data. But a
split restarts the state machine with an empty cache and makes followers execute the log, and all 36
splits ran on the three nodes that were already busiest. Every refusal of the second row fell in the
14 s after the first split. Moving first spreads those splits over twelve nodes. The planner figures
above were taken with the earlier order.

## The first bottleneck at each size

| Size | Observation |
|---|---|
| 3 nodes | Splits on the loaded nodes, as above. |
| 12 nodes | Leader changes to followers with a backlog, as below. After the loss of a zone at `09b6ef6`, some sends waited 10 s; that is unexplained. |
| 120 nodes, 400,000 sends/s | Nodes used only half of their two cores, yet ack p99 was 297 ms. A generator lost 24% of its CPU to its host, so the cause is not isolated. In the bulk load, 6 of 12 generators gave up because some handlers had not run after 60 s. Near the end of a later load one node had all the remaining work, at 5,800 commands/s. That points to an uneven spread of 48 workers over the nodes, which was not confirmed. |
| 850 nodes, 40,000 sends/s | No limit was reached. At 47 sends/s a node, batching does nothing: a node used 14 to 20% of a core, or over 3 ms a send against 0.25 ms on 12 nodes. The leading controller used about 5% of a core more than others. While 85 nodes were cut off, no repair stampede started; the whole run had one move. |

## What went wrong

- **The controllers were a copyset.** They were nodes 1 to 3, so "all controllers down" also meant
  four dead partitions and eight without a majority. The first test passed because it looked only at
  a partition on the far side of the ring. With 4 or more nodes per controller, a partition now has
  only a minority on controller nodes.
- **Each node smoothed its own load.** A recently restarted node had a shorter window. When an even
  load started, its partitions looked 40% heavier, and a replica moved for nothing. Nodes now report
  raw rates, and the controller compares them.
- **A moving average followed stalls.** On 12 saturated machines under uniform load it caused 9 hot
  splits and about 100 moves in 4 minutes; on 120 it changed the map 50 times during a bulk load. Each
  partition's estimate now moves only when 90% of the last 60 samples lie on one side of it.
- **Leadership went to followers that had not applied the log.** "Caught up" meant 2,048 entries,
  which is seconds of load, and a leader that was leaving did not check at all. The new leader then
  stalled its partition: a rolling restart of 12 nodes at 20,000 sends/s had stalls of 9 s and 11,822
  refusals, and after the fix one of 6 nodes at 10,000 sends/s had at most 1 s and none.
  Now only the follower asks, after three ticks in which it
  applied what was committed a tick earlier, and for one partition every 2 s.
- **A failed transfer was repeated every second.** A leader accepts no command during a transfer, so
  that can stop a partition for good. One partition did refuse sends for 120 s on saturated nodes;
  this cause is inferred from the code, not confirmed. The retry now waits 15 s.
- **The end of a mass failure started repairs.** When a cut-off tenth of 850 nodes returned, the dead
  count fell below the threshold before the last nodes had reported, and they were already past the
  normal delay. 21 moves were running 8 s later, where the one dead node explained at most 12. The
  longer delay now outlasts the mass failure by two node timeouts.
- **A move to an unreachable live node never ended**, and held its share of the budget. It now gets
  another target after a timeout that grows with the partition's size.

## Not built

Partitions never merge. A cluster that shrinks a lot keeps many partitions per node.
