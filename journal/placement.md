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

### Every second under 100 ms

The target is per second, and one of the first 12 partitions is 8% of the sends: a stall of 220 ms
breaks it. These runs are on the same kind of machines, with the history checker beside them, once each.
Rows marked * count a send in the second of its answer, the others in that of its schedule.

| Code | Change | Seconds above 100 ms | Worst second, ms |
|---|---|---|---|
| `8770083` | | 43 of 165 | 1,704 |
| The same, patched | A follower executes the log for 2 s before it asks for leadership | 45 of 145 | 2,343 |
| `1b043e1` * | Also: no split before a new node has reported, followers execute before a split, the AOT cache, a larger metaspace | 15 of 165 | 391 |
| The same * | `-XX:+AlwaysPreTouch` | 7 of 150 | 164 |
| `869ec24`, nearly | Also: the client probes after 10 ms instead of 40 | 30 of 165 | 541 |
| The same, patched * | Snapshots at 16 MiB/s in 256 KiB chunks | 10 of 95, growth only | 461 |
| `3bf0d6d` | Default options, other machines | 11 of 165 | 315 |
| The same | Half the load, and a pre-touched heap | 1 of 155 | 110 |

- **The largest stall was a split that should not have happened.** A node receives no replica until it
  has reported its free disk. In the second between joining and reporting, the planner found no move,
  went on to splits, and split a partition on the three loaded nodes.
- **Preparing the follower showed no gain by itself**, because that stall and its backlog hid it.
- **Collector pauses of 50 to 140 ms were page faults.** They disappeared with a pre-touched heap. That
  costs 2 s at each start on these machines, which a restart cannot afford, so it is not the default.
- **Slower snapshots did not help**, and were not kept.
- **What remains is CPU.** During the moves the three old nodes were 80 to 100% busy, steal included.
  The fifth row was above 100 ms in three seconds before any node had joined, so the noise between runs
  exceeds the effect of its change, and the client's gain is shown only by a unit test.
- **Shedding leaders from slow nodes broke the balance.** Beside nine idle nodes, a loaded one has
  twice the median latency. It ended with no leader and 8 replicas of 12. No node is now judged while
  anything moves or splits.

## Losing a zone

Killing one zone of 12 nodes had once stalled sends for 10 s. I suspected the controller's leader, the
client's seeds and the clock peers. All three were wrong. That run had restarted the controllers just
before, and repeating the order reproduced it: kill three nodes for 20 s, and a zone 10 s after their
start. A restarted node soon has the whole log, so Raft may elect it, but it serves only after it has
applied that log. The other survivor was current all along.

| 20,000 sends/s, 1.5M runs | Longest wait after the kill | Refused |
|---|---|---|
| `2c60b72`, nearly | 24 s | About 60,000 |
| `1b043e1`, where such a leader hands over (`d55792a`) and restarts are faster | 1.4 s | 0 |
| `3bf0d6d`, with 20M runs | 1.1 s | 0 |

In another run a machine was lost for good beforehand. With eleven nodes the planner no longer keeps the
controllers apart, so its repair put two of them in three partitions, and killing all controllers stopped
those. Dead nodes now count toward the twelve (`ab43411`). `PlannerTest` loses each of the twelve nodes in turn,
with and without zones, and no partition gets a second controller.

## Four workers on 850 nodes

The history checker brings four workers of its own, so each served hundreds of nodes, with a window of
one or two tasks per node. The 600 workers of the benchmark never come near that. The checker found 12
timeouts whose handlers ran up to 60 s late. The nodes' gauges showed about 20 episodes in which one
node's backlog grew while its workers stayed attached, most of them starting at a storm.

A worker revokes credits when a node's window shrinks. If tasks crossed the revocation, both sides
stopped at 0, each by a different amount. The node then had no credit, and the worker believed that it
had granted the whole window. The node asked its neighbours for another worker, and was evidently
referred to the same one. 60 s is the time after which a worker drops an idle node.

Both counts may now go below 0. 24 real nodes with the same windows did not reproduce the fault.
`CreditTest` does, with 200 simulated nodes, of which 2 got stuck with the old rule. The records cannot
prove that every episode had this cause, and the 850 nodes were not run again. Two workers on 120 nodes
had no late handler afterwards, but their windows are several times larger.

70 real nodes later did reproduce it, with two workers patched to 80 tasks each, a storm every 10 s and
a worker killed every 30 s. Each rule ran once, on cores with a load average above 100, so both runs
also had stalls of 5 to 6 s in their sends.

| Credit rule | Latest handler | Of about 10,000, later than 5 s |
|---|---|---|
| Before `0bd21bf` | 71 s | 103 |
| After | 13 s | 35 |

Two more lessons of that run:

- **The machines' clocks drifted apart by up to 17 ppm.** A trace failed P6 at a tolerance of 3 ms, and
  passed at 16 ms, with measured offsets of up to 10 ms. The later runs slewed every clock toward the
  recorder's every 10 s.
- **A cut-off tenth took no majority away.** 140 partitions had two replicas among the 89 nodes, and
  kept deciding timeouts there. They were only out of reach for the other side.

## Finding another worker

With few workers, referrals spread the one that a node's neighbours already have, so one worker ends
up with most nodes, and all three sightings of a node lead to it. When it dies, news of the other must
cross the cluster against younger, stale sightings. The model of `WorkerDiscoveryTest` killed the worker
with the most nodes 20 times, and started a replacement 2 s later. The table gives the longest time
until every node had a worker again, in virtual seconds. Each row adds to the one above.

| Rule | 200 nodes, 2 workers | 850, 2 | 850, 4 | 850, 600 | Connections of those 600 |
|---|---|---|---|---|---|
| Ask one random sighting each round | 2.6 | 3.0 | 2.25 | 0.55 | 3,036 |
| A node without a worker asks all three | 2.2 | 2.75 | 1.75 | 0.5 | 3,122 |
| **Keep sightings of different workers** (`6e13f58`) | 0.75 | 0.65 | 0.65 | 0.5 | 3,086 |

The first row left no room in P7's 5 s for the 2.5 s that it takes to notice a frozen worker. The same
commit lets a node find a worker while the map still lists it as dead. Such a node received no gossip
and was referred no worker, although it leads again as soon as the network returns.

The cost showed in the run on 220 nodes. One node had 165 peer connections for 30 s, from about the time
of a worker's kill. Presumably it was the only known source of the other worker, and most nodes asked it.
That peak grows with the cluster, and needs a workflow with very few workers. Relaying requests along the
gossip links would bound it. That is not built.

## Slow sends in the large runs

| Observation | First guess | What the records show |
|---|---|---|
| 120 nodes: a send took 5.2 s after a pause | The client's backoff | Wrong. The SDK answered nine times with a refusal, each within 0.6 s, and the recorder repeated the send. All four partitions of one paused node were refusing, under 400,000 sends/s. |
| 120 nodes: 2.4 s without a fault | The same | Six refusals, in the first seconds of the benchmark's load, when the node had over 2,000 runs waiting. |
| 850 nodes: 44 sends of up to 3.1 s in a cold client | Connect timeouts | Not settled. For 2 s even the mean call took over 1 s, so the delay was not that of a few nodes. The recorder's JVM was cold, and the test network sets up each pair's tunnel on first use. |

The third led to one defect. The client resolved host names on at most 64 threads without a queue, and a
rejected lookup marked its node as down for 200 ms. Of 850 simultaneous connections on one busy
machine, 232, 0 and 193 were rejected in three trials. Lookups now wait in a queue (`95490e0`). Whether
any was rejected in the large run is not recorded.

## The fleet test on 245 machines

A second run on 1,000 machines would have cost 385 core-hours, and 100 were available. The run at
`5b49897` therefore had 220 nodes, and took 80 core-hours. It kept the full load and the same fault times,
checker rates and limits, with 2 checker workers instead of 4 and no warm-up of the recorder. Two things
were changed before the start. The power losses took 6 nodes each instead of 10. The benchmark ran 30 s
longer, so that its own check would not saturate the nodes under the recorder's last runs.

It ran once, and the history check passed. [Performance](performance-0.1.0.md#245-machines) has the figures.

| Longest delay | 850 nodes, `2c60b72` | 220 nodes, `5b49897` |
|---|---|---|
| Handler, at a power loss | 60.3 s | 2.9 s |
| Handler, without a fault | 4.3 s | 0.6 s |
| Send, without a fault | 3.1 s | 1.3 s |
| Decision, without a fault | 1.8 s | 0.2 s |

This does not show that 850 nodes would pass. A worker's window per node was about four times larger,
the network has no tunnel set-up delay at this size, and fewer machines have fewer stalls: a probe
on each saw none above 0.3 s.

- **The CPU of small nodes is not fixed cost,** as I had written. The samples of both runs show 4% of a
  core when idle. It is 23% at 47 sends/s and 43% at 182, so it is the cost of unbatched sends.
- **Loading was faster than feared.** Cold nodes had started 800 runs/s each, so I allowed 200 s for 20M
  runs. They took 45 s, and the wait cost 12 core-hours.
- **Client connections of the median node grew from 42 to 67** during the 230 s, while its workers stayed
  at 12 or 13. I did not find out whose they were.

## The first bottleneck at each size

| Size | Observation |
|---|---|
| 3 nodes | CPU. A split on a loaded node, or snapshots beside full load, use up what is spare. |
| 12 nodes | Leaders that have not applied the log: after a transfer, as below, and after an election, as above. |
| 120 nodes, 400,000 sends/s | The slowest machine. The median node used 0.73 of its two cores, yet ack p99 was about 100 ms (297 ms at `09b6ef6`). Both bulk loads of 200M runs ended with one node holding all remaining work. I first blamed an uneven spread of workers. In the second load the busiest node had 4 to 10 workers and no backlog of handlers, but was on a machine so slow that it had shed all but one leadership. It kept that one, and starts were refused for over 120 s. See [below](#the-last-leadership-of-a-slow-node). |
| 220 nodes, 40,000 sends/s | CPU per packet. The median one-core machine was 93% busy at 182 sends/s, less than half of it in the node's process, and ack p99 was 77 ms. |
| 850 nodes, 40,000 sends/s | Credits with few workers, as above. At 47 sends/s a node, batching does nothing: a node used 24% of a core, or 5 ms a send. The leading controller's node used 27%, less than the spread between machines. While 89 nodes were cut off, no repair started. Some of those nodes built up hundreds of runnable runs; workers are found by gossip, and most of their gossip peers were on the other side. A partition has 4 or 5 slots at this size, so the planner moved a few replicas right after `init`. |

## The last leadership of a slow node

I had four guesses from reading the code, and each turned out to be a real way to keep a leadership. The
records of the 120-node run then showed a fifth, which is the one that fits.

| Cause | Reproduced by | In that run | Fix (`ec7b118`) |
|---|---|---|---|
| **The peers have penalties too.** A penalty stops at 8, so it cannot outweigh theirs | `PlannerTest`, with penalties 8, 6 and 8 | Fits | At the limit a node is replaced as leader by any replica below it, whatever the weights |
| The partition is so hot that no transfer lowers the sum of squares | `PlannerTest` | Possibly, near the end | The same |
| All other nodes are idle, so the slow node is its own median | `LeaderHandoverTest`: 3 of 4 leaderships kept | Not at first: all 480 partitions had load | An idle node keeps its last latency |
| Followers store the leader's checkpoints, so they are as late as the leader. None is stable, and only a stable one was told to execute the log | `LeaderHandoverTest`, with 3 s of lag: 4 of 4 kept | No: the map itself named the slow node | A preferred follower is prepared after 5 s in any case |
| A move anywhere in the cluster stopped every penalty from rising | `SlowNodeTrackerTest` | No: nothing moved for the first four minutes | Only nodes without a penalty are exempt |

Node 118 had shed all four leaderships 55 s after it got them. Half a minute later the controller gave it
partition 470 back, and did not change that for four and a half minutes. The other replicas were on
nodes 119 and 120, which led 3 partitions and none. The balancer would have moved the partition to a node
that leads none, unless that node's penalty was as high. Penalties were not logged, so their values are
inferred; they are logged now. I do not know whether 119 and 120 were slow themselves, or became so when
the closed-loop load followed the partitions to them.

- **My first version made a node at the limit lead nothing at all.** Nodes 69 to 71 of the same run
  shared their partitions and were all penalized. The last of them to reach the limit would have kept
  all four leaderships for good. A node is now compared with the other replicas of each partition.
- **If all three replicas are at the limit, they share the partitions again**, although one may be much
  slower than the others. Ranking them by latency, or moving a replica away, is not built.
- The fixes have not met a machine as slow as that one.

## A leader with a nearly full disk

It refused starts and sends until it had space, although the other two replicas could have stored them.

| Option | Assessment |
|---|---|
| The leader hands over by itself, as it does after a stalled sync | Needs no controller and takes milliseconds. But it cannot see whether the successor has applied the log, and that has stalled partitions for 9 s before. The map would also keep a preferred leader that must not lead, so the cluster would never settle, and a move that waits for that leader would never end. |
| **The node reports it, and the controller changes the preferred leader** | Chosen (`ec7b118`). It shares the rule for very slow nodes, and changes neither Raft nor replication. |

Only the chosen option was built. Leaders stay if the partition has no majority with space, because any
leader would refuse, and when all disks fill together the last one with space would lead everything. The
controller remembers a nearly full disk for a minute, since compactions take the free space across the
limit and back.

Three processes on a busy machine took 110 to 140 sends/s over HTTP. One had a 2 GiB file system, which a
file filled to 600 MiB free. In three trials, its four partitions refused sends for 7.8, 7.1 and 6.8 s,
and not afterwards. The leaderships were back 71 to 72 s after the file was deleted. A successor
asks for one partition every 2 s, and here each of the two took two.

The cost is that the node now stores new data for all of its partitions, not just two thirds. Unless it is
drained or gets space, it fills and stops sooner. Its partitions then go on with the other two replicas.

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

## Growing under load

Three VMs of two cores with 500,000 runs accepted at most 40,000 sends/s. Nine more joined. One run each:

| Build and options | Sends/s | Seconds with ack p99 above 100 ms | Worst, ms |
|---|---|---|---|
| ef42cd6 | 25,000 | 18 | 313 |
| ad80172: chunks pause for two round trips; compiler at nice 12 | 25,000 | 19 | 926 |
| One move for each sender, none to a warming node; `AlwaysPreTouch` | 20,000 | 2 | 141 |
| 906211b with `AlwaysPreTouch` and without uncommon traps | 20,000 | 0 | 69 |
| c1d1e4e with default options, including the shrinking to six | 20,000 | 11 | 352 |
| 52dd363 with both options, including the shrinking | 20,000 | 2, and one at 100 | 141 |

**The target of none is missed.** Shrinking to six had no such second in the first run. In the first two rows the slowest old node ran out of CPU,
lagged as a follower, and promoted 570 MB onto untouched memory in pauses of 100 to 200 ms. The pause between chunks
showed no gain by itself. In the second row I had also kept the balancer from warming nodes, but the first moves
came from the rule that separates partitions from controllers.

A first snapshot or transfer deoptimizes the turn's large methods, and the compiler takes 0.4 of a core for 20 s.
With `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` it takes 0.15. That is not the default, because the
event loops of twelve nodes used about 0.37 of a core with it against 0.34, and storms were no better.
