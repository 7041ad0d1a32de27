# A lightly loaded node

## Problem

On 204 one-core machines at 200 sends/s each, a send took 2,188 µs of server CPU and 3.9 data segments, ack p99 was 219 ms, and no machine was idle. The targets are 1,000 µs, 1.5 segments and 50 ms.

**On one machine, data segments fell by half to three quarters, and syncs by two thirds. The CPU target is missed:** a send costs up to a quarter less, and what remains is mostly uncompiled code.
Nothing was measured on separate machines, where a packet costs far more than on the loopback interface.

## Where the time went

Unless noted, figures are single runs of `scripts/bench-light` on a shared machine: 15 nodes on six cores, three workers, one generator, only the first-tier compiler, and no AOT cache.
Its times vary by 20%, and its counts by a few percent.

The linger began at 500 client commands a second, and these nodes have 257. So each of a node's 430 commands a second was an entry of its own, until a lack of CPU made them queue.

| For each send | Without a queue: three nodes on six cores | 15 nodes on six cores | The limit with one turn in 32 ms |
|---|---|---|---|
| Data segments to peers; to clients and workers | 7.7; 2.0 | 3.7; 1.0, and 6.0 in all in a quieter run | 0.63; 0.31 |
| Syncs of the log | About 2.2 | About 0.64 | 0.16 |
| Wake-ups | 18 | 4.8 to 6.4 | About 2, half of them for clients' frames |
| µs: node loop; log; store | 1,050; 290; 100 | 1,160; 220; 110 | |

The first column also had ten runs of ten steps a second. Syncs are the log thread's writes divided by six.

## Changes

| Build | Data segments | KB that the log thread dirtied | Wake-ups | Log thread, µs | All threads, µs | Ack p50, p99, ms |
|---|---|---|---|---|---|---|
| Before | 5.98 | 154 | 6.4 | 219 | 1,620 | 17, 62 |
| The linger follows the utilization | 1.79 | 45 | 2.9 | 116 | (1,435) | (43, 166) |
| And clock rounds, heartbeat replies and marks share packets | 1.38 | 47 | 2.8 | 116 | (1,453) | (36, 80) |
| **And a period's entries share a sync** | **1.33** | **29** | **2.6** | **63** | **1,187** | **29, 55** |

The two middle runs met more competition for the machine, so only their counts compare. Another run of the last build had 1.40 segments, 1,149 µs and a p99 of 48 ms.

### The linger

The rates of 500, 1,000 and 28,000 commands a second are gone. `LingerPolicy` minimizes the cost of turns plus the delay of commands, which gives a linger proportional to one over the
square root of the rate. The price of a turn rises with the utilization. Its one constant was chosen so that the formula gives about the lingers that earlier measurements had selected: 8 ms at
20,000 `short` sends/s on three nodes, 4 ms at 52,000, and 4 ms for [the ticket mix](sequential-latency.md#a-new-mix). That is by calculation; the last two were not run again.

| Option | Why not |
|---|---|
| Lower thresholds of the rate | An idle machine would delay 100 commands a second by 32 ms, and a caller that waits for each answer would oscillate between 30 and 500 calls a second |
| The loop's own utilization | On the 204 machines, over half of the busy time was outside the process |
| `OperatingSystemMXBean.getCpuLoad` | It counts the compiler and compactions, which fill any idle core |
| [Clients that mark their requests](turns.md#a-nearly-idle-node) | It needs new clients, and was removed before. The node can see the same from the phase in which commands arrive |
| The answer to an append waits for the follower's next turn | By calculation, it sends as many packets as a linger of twice the length, at the same latency, and syncs twice as often |
| Only a quorum gets entries at once | It would halve the packets to peers again. But a follower's pause would reach every sender, and the lagging follower could not win an election. Not built |

### Shared packets

A round of clock readings left three eighths of a linger before each turn, in two packets of its own. A peer's upper bound does not depend on the round trip, so its answer can wait for the answer to the append.
**That costs a commit with a relative timeout about five eighths of a linger more.** Sends do not wait for it, unless their run is still committing.

### One sync in each period

f11fca70 waited for a fixed part of each period, and [gained 3%](send-cost.md#not-kept). `SyncDelay` waits only for the leaders that sent entries one period earlier, so it usually ends before its limit.

On three nodes of two cores at 12,000 `long` sends/s, all changes together gained no CPU: 195 µs before and after, with ack p99 32 and 36 ms, and send-to-handler p99 98 and 93 ms.
Data segments fell from 0.39 to 0.32 a send, and the log thread's writes by 8%. The linger there was already 8 ms, and the commits of busy runs, which skip it, probably cause the other syncs.

### Ten steps beside a light load

Three cold nodes of two cores had 200 sends/s each, and ten runs of ten steps a second in all. From the send to the result took 78 ms at p50, against 54 before the changes. I had counted only the send's linger.
But a long poll resumes after the turn that closes its run, so its answer lingered too. It now leaves in a partial turn, and another run had 36 ms. That run also lingered less (ack p50 10 ms instead of 22), so the two
do not isolate the gain. With 200 such runs a second and no other load, the median was 23 ms, against 40 before. These are single runs on a shared disk. **The limit of 40 ms was not checked on an idle machine.**

## 48 nodes

`scripts/bench-light --warmup 25s` with `DURATION_SECONDS=12`, on an idle VM of 32 cores, with AOT caches and both compilers. The builds alternated. No answer was wrong.

| For each send | 0.4.0 | After |
|---|---|---|
| Data segments | 3.38, 3.10, 3.65 | 1.71, 1.76, 1.77 |
| µs without the compilers | 1,249; 1,139; 1,007 | 1,082; 1,012; 1,052 |
| µs of the compilers | 1,214; 1,330; 1,428 | 1,377; 1,473; 1,413 |
| Wake-ups | 3.6, 3.2, 4.5 | 3.7, 4.1, 4.7 |
| Ack p50, ms | 70, 74, 43 | 54, 37, 29 |
| Ack p99, ms | 244, 299, 346 | 216, 209, 103 |

**This rehearsal misses all three targets, and shows no gain in CPU beyond its noise.** The optimizing compilers filled the nodes' 24 cores in every run, and the cold workers their five in most. I had expected the low priority
of the compilers to make that harmless. But a node that waits for a core batches by itself, so 0.4.0 already had half the segments that it has on free cores. The candidate also had the other changes since 0.4.0.

## An idle node

**Not changed.** It sends 76 data segments a second, and its loop wakes 97 times. Heartbeats and their replies are 40 of the segments, clock samples 16, gossip and its acknowledgements about 8, and pings 4.
The first 40 set the failover time. Of the loop's profile, turns are 35%, the tick 10%, reading frames 26%, and the control plane, gossip and clock rounds 8%. Each wake-up starts with cold caches.
Sharing the heartbeats' packets would save a fifth of the segments, but clock samples measure round trips, and so cannot wait.

## What stands in the way

- **The commands themselves.** The loop takes 700 to 850 µs for a send's 2.1 commands, against about 90 µs on a warm, busy node. Its profile is flat: applying entries is 26%, reading clients' frames 10%, writing
  to sockets 4%, and waiting 6%. At this rate the optimizing compiler needs many minutes, and each period starts with cold caches.
- **Checkpoints** take 110 to 130 µs on the store thread, for 30 small writes a second, each with a sync. Small ones have since become rarer, which left 74 µs.
- **Clients.** Each client with an answer gets a packet in each period. Eight generators instead of one would add about 0.6 segments to a send, by calculation.
