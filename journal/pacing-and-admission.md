# Pacing and admission

The sections up to "What failed" describe the first design. The later ones replace its signal, its
admission limit and its pace for storms. [One scheduler](scheduler.md) has since replaced all pacing.

## Problem

Timeouts, backlog and purges had fixed quotas (32 a partition and turn), and admission was a fixed
4,096 commands in flight. On three 2-core VMs with 10,000 live sends/s, a storm of 100,000 waits
showed two faults:

- Expiries ran ahead of their tasks: the last timeout was recorded after 11.9 s and handled after
  16.9 s. A run that waits that long leaves the cache, so it is written and read once more.
- Every fourth turn gave the backlog every credit, so live runs waited: send-to-handler p99 was
  4.2 s while ack p99 was 0.6 s.

Admission ignored handlers. Two workers give a node 682 credits, so with equal commit latency the
node could accept six sends for each task that it finished.

## Options

| Option | Verdict |
|---|---|
| Larger fixed quotas | Not built. The nodes were out of CPU, not out of quota. |
| A fixed latency target for the quota | Not built. A slow disk or network would look like queueing for ever. |
| **A quota that follows latency above the recent minimum** | Chosen: 8 to 64 runs a partition and turn, 20 ms of queueing allowed. |
| Refuse sends whenever handlers are behind | Not built. Accepting events while workers are slow or down is the point of a mailbox. |
| **Count waiting runs only while credits wait for this node's log** | Chosen. It needs no latency threshold: more than a fifth of the assigned tasks have a commit in flight. |

The same signal slows expiries to one a turn while their tasks queue. Under overload the quota stays
at a quarter of the mean entry size, so timeouts keep a share.

## Measurements

Three 2-core VMs, two workers, 10,000 live sends/s and 100,000 waits. **Each row is one run, and the
rows differ in other commits too**, so they do not isolate each change.

| Build | All handled, s | Recorded to handled, s | Live ack p99, ms | Live handler p99, ms |
|---|---|---|---|---|
| Fixed quotas (302be35) | 16.9 | 5.0 | 606 | 4,227 |
| Pacer (e024511) | 19.9 | 0 | 1,688 | 2,261 |
| Heap touched at start, huge pages, malloc thresholds (933df19) | 16.1 | 0 | 651 | 664 |
| The same processes, second storm | 4.6 | 0 | 153 | 159 |
| Checkpoint inbox of 8fe926a, no malloc thresholds | 11.1 | 0 | 379 | 391 |
| The same processes, second storm | 7.8 | 0 | 158 | 159 |

The pacer removed the gap between recording and handling, and between ack and handler latency. **It
did not make a storm faster, and its first run had worse acks**, with 8,668 refusals.

I expected the quota to be the limit. It was the machine: in a node's first storm the compiler took
28% of the CPU samples and first-touch page faults 15%. A second storm is 1.4 to 3.5 times as fast.

A surge from 10,000 to 60,000 sends/s for 15 s, on the same machines:

| Build | Mean goodput | Largest handler backlog | Refusal p50, ms | Seconds until ack p99 < 100 ms |
|---|---|---|---|---|
| e024511 | 21,600/s | 11,873 | 48 | 11 |
| 933df19 | 23,900/s | 15,197 | 57 | 8 |
| Checkpoint inbox of 8fe926a | 22,800/s | 17,441 | 119 | 3 |

The backlog stops near 4,096 a node. The same surge was not run without the admission change. The slow
recoveries had another cause, which is in [fleet-load.md](fleet-load.md).

## What failed

- The first pacer aged its minimum by counting periods with traffic. When commits took 2 s it kept a
  stale minimum of 1 ms for minutes, and the storm test caught it. It now ages by time.
- A maximum of 128 started each storm with a burst, since an idle node sits at the maximum.

## What one wait of a storm costs

A wait is one index entry scanned, one cold read, two commands (the expiry, and the commit that
completes the run), one task, and five keys on each of three replicas: the record, the timer's
deletion, two listing keys and a retention key. These are estimates from the CPU time of each thread
before and during storms, on three nodes of two cores of a machine that other jobs shared.

| Part | µs a wait, all replicas | Change |
|---|---|---|
| Event loop | 15 to 20 | None: no method has more than 4% of the samples |
| Store writes | 17 to 27 | None here; see [compaction.md](compaction.md) |
| Cold read | 4, and 10 once reads bypassed the block cache | 3 to 4 less, below |
| Flushes and compaction | About 10 | None here |

**Reads.** A storm reads its runs in key order, and each read decompressed the same block again. A
key whose successor in the batch has the same slot now keeps its block (b0ec4d3). With 250,000 of
3,000,000 records read in order, a read went from 6.6 to 3.6 µs with consecutive run IDs, and from 6.4
to 2.4 µs with random ones.

**Not built.** One command for a batch of expiries, and a task sent straight from the expiry, would
together save about a tenth of the loop's share by the profile, or 3% of a wait. A task without an
expiry command would break the promise that an outcome is recorded before the handler sees it.
Reading before the deadline cannot hold a million records in a bounded heap.

**A process's first storm** deoptimized the engine, the read path of Raft and the due queues, and the
optimizing compiler then took a whole core of two for 3 s. `-XX:PerMethodTrapLimit=0
-XX:PerBytecodeTrapLimit=0` cut that to 1 s, and the storm from 3.5 to 2.9 s, one run each. After the
AOT cache and the lower thread priorities had arrived, it gained nothing: 1.80, 1.65 and 2.04 s against
1.90, 1.97 and 1.84 s. It is not used.

## Pacing by added latency

On twelve VMs with half a core to spare, the first pacer let live ack p50 go from 22 to 80-100 ms. It had
two faults. Its reference was the fastest recent entry, so ordinary jitter looked like a queue and
held the quota at its floor. And its guaranteed share was a quarter of all commands of an entry,
including the storm's own, so it grew with the queue.

A storm of 500,000 with a fixed quota that changed every 2 s shows the knee (one node of three, ZGC,
a busy machine, all seconds but the first three):

| Quota | Timeouts a second and node | Median entry latency, ms |
|---|---|---|
| 8 | 6,300 to 7,700 | 9 to 11 |
| 16 | 11,500 to 12,900 | 10 to 12 |
| 32 | 7,300 and 15,900 | 35 during a compaction, and 17 |
| 64 | 12,800 and 16,400 | 53 and 40 |

| Option | Verdict |
|---|---|
| The fastest entry of each period as the signal, and a floor of 16 (a3fe6c6) | It ignores pauses, but a saturated CPU also delays entries in bursts. One run on a busy machine had a live p50 of 48 to 58 ms, against 29 for the first pacer, and the floor is too high for the VMs. Replaced by 23ecd47. |
| **Mean latency, at most 10 ms above the mean without a backlog** | Chosen. The floor is 4, or half of the sends and starts. The quota starts at 16, and grows only while it is used. |
| The same with 15 ms | Faster, but live p99 was never under 50 ms. |

Three nodes of two cores on an idle machine, 10,000 live sends/s, and two storms of 100,000 in each
of three alternating runs. The first two rows ran beside a second cluster on the same disk.

| Pacer | First storm, s | Second storm, s | Live ack p99 in the six storms, ms |
|---|---|---|---|
| First design | 1.90; 1.97; 1.84 | 1.67; 1.56; 1.86 | 64 to 103 |
| 10 ms, as in 23ecd47 | 3.10; 1.98; 2.74 | 3.06; 1.93; 2.52 | 47 to 54 |
| 10 ms, 8b0022a | 2.51; 3.16; 2.57 | 2.07; 1.96; 2.02 | 42 to 60 |
| 15 ms, 8b0022a | 3.06; 2.33; 1.88 | 2.20; 1.79; 1.58 | 51 to 97 |

**This is a trade-off, and it gives up the 2 s target that the first pacer met on that machine.** A
late handler in a storm costs less than a slow acknowledgement for every sender.

Changing the scheduling class of background threads every 2 s of one storm (`SCHED_IDLE`,
`SCHED_BATCH`, shorter slices for the loop) made no visible difference to the p99.

### The lower floor broke P7

A fault run capped one node's disk at 20 operations a second during a storm of about 1,000 timers on
that node. Ordinary timeouts behind them were 10.9 s late. A partition had four turns' worth of
expiries in flight, which at the floor and 400 ms a commit is 40 a second, with an idle CPU. The limit
now grows with the commit latency (8b0022a), and the same fault gave 2.8 s. A leader also keeps a
quota of 24 in its first 5 s (c642668), when its timeouts are late already and its commits are cold.

A second miss looked like pacing and was not. When workers returned after 30 s, with all processes on
8 cores, timeouts were decided up to 2.9 s late. Each JVM had started three optimizing compiler
threads, and each event loop ran for 23% of the time and waited for a core for 72%.

| Variant | Latest decision, s, in each run (limit 1) |
|---|---|
| As it was | 2.3; 1.4; 2.9 |
| An apply budget that grows with the length of a turn | 2.5 |
| The nodes' compilers at nice 8 | 1.1 |
| **Two compiler threads in every JVM** (03d8545 for nodes) | 1.3; 0.8 |
| The same, and the nodes' compilers at nice 5 | 0.7; 1.2 |

With five cold JVMs on 8 cores, that case stays at its limit.

## Overload

Timeouts under overload had never been measured, and they failed. Three nodes of one core were
offered 60,000 sends/s for 12 s, with three groups of 1,000 timeouts. One run each, without the AOT
cache, so the compiler took a third of each core.

| | Before | Both changes |
|---|---|---|
| Timeouts decided within 100 ms, on one node | None of 591 | All 1,026 |
| Last handler of each group, s | 15.3; 12.4; 10.3 | 0.30; 0.37; 0.32 |
| Handler backlog | Rising to 64,000 | About 1,200 |
| Ack p50, ms | 285 | 72 |
| Acknowledged a second, after the first | 16,600, of which 4,600 joined the backlog | 14,200 |

**A leak around admission** (4492df2). A live run whose record was loading when the last credit went
was put at the front of the backlog. Admission does not count the backlog, and timeouts wait in it.
Nearly every waiting run needs a load since the run cache shrank to 2 MiB.

**A standing queue** (96da076). With 4,096 commands in flight an entry takes 300 ms, and a timeout is
decided only by an entry. The two changes were measured together: the backlog is due to the first, and
the latency to the second.

| Option for the limit | Verdict |
|---|---|
| A lower fixed limit | Not built. It would refuse sends in every pause, and cap the rate on a slow disk. |
| Shrink it while answers are slow | Not built. A slow disk would drive it to the minimum and cut throughput 16 times. |
| Shrink it while goodput holds | Not built. The first second of a surge overstates the goodput, since its handlers run later. |
| **Shrink it after 300 ms of refusals, while answers take over 50 ms and turns over 6 ms** | Chosen. Long turns separate a saturated loop from a slow disk. |

The price is that a node which is briefly saturated, as after it takes over a dead node's partitions,
refuses sends that it would have queued.

## One worker at a time

Tasks went to the next worker in every turn. With 600 workers, each frame of tasks, commits and results
then travelled alone and drew a bare TCP acknowledgement. A worker now keeps a node's tasks for
250 ms, unless one is unanswered for 10 ms or 128 are (c2b77fd). Without that exception, slow handlers
would pile up on one worker. Together with fewer connections for each worker, it took a node of twelve
from 6,000 to 2,500 packets a second; it was not measured alone.

## Storms on saturated nodes

On twelve VMs, a storm raised the live ack p99 to about 1 s and caused refusals. Three nodes of one core
with 10,000 to 12,000 sends/s and 250,000 waits did the same. A temporary log of each node's quota, latency,
checkpoint time and CPU by thread, four times a second, showed four causes that feed each other:

1. **The guaranteed share.** Half a timeout for each send is about 50% more load, on a node with 30% to spare.
   The share is for each entry, so it did not fall when turns got longer.
2. **The baseline followed the overload.** It adapts while the quota is at its floor. It went from 9 to
   220 ms, and the quota then reached its maximum of 96 at a latency of 105 ms.
3. **Entry latency reports saturation too late.** The store's thread has a lower priority, and ran out of CPU
   first. Checkpoints went from 30 ms to 1.2 to 2.6 s while entries still took about 30 ms. Followers then
   executed the log, up to 1.2 million commands a run, and young collections took up to 574 ms.
4. **Expiries ran ahead of slow workers,** 2,300 against 200 commits in a quarter of a second. They waited
   only for tasks that the log delayed.

| Option | Verdict |
|---|---|
| A lower floor for all timeouts | Not built. That is [the bug of run M8](#the-lower-floor-broke-p7). |
| Treat any large backlog as a storm | Not built. The timeouts that fall due in an outage are one too, and have 5 s. |
| **2,500 entries of a partition with one due time get their own queue and quota** (05f9fc1) | Chosen. Everything smaller is paced as before, and no longer waits behind a storm. |
| That quota with 10 ms of added latency, growing whenever a backlog remains | It grew to 96 while tasks waited for the worker. It now has a target of 16 ms, and grows only while it is the limit. |
| The optimizing compiler at nice 8 | Not kept. See below. |
| Followers wait 3.2 s for a checkpoint instead of 1.2 s (e8d95eb) | Chosen, with [the changes for restarts](restart.md). |

**Other jobs used the machine at a load of 25 to 120 on 32 vCPUs, and a core's speed varied widely between
runs.** Three alternating runs of each version were planned, but not completed. Each row of this table is
one run at 10,000 sends/s, without the final check of every run, and with followers that wait 1.2 s.

| Version | All recorded, s | Refused | Worst ack p99 of a second, ms | Commands that followers executed |
|---|---|---|---|---|
| Before, with a shorter warm-up | 19.7 | 10,076 | 700 | 1,073,120 |
| Own queue, 10 ms added | 21.0 | 0 | 290 | 193,715 |
| The same, compiler at nice 8 | 16.6 | 0 | 129 | 0 |
| **Own queue, target of 16 ms** | 20.1 | 0 | 144 | 53,945 |
| The same, compiler at nice 8 | 16.2 | 0 | 147 | 0 |

At 12,000 sends/s, three runs of the old code refused 27,000 to 113,000 sends. The one run of the new queue
at that rate was saturated before its storm. It refused 6,653 sends before the deadline, and none after it.

Two pairs then compared 9cde89e with the same commit without the changes of this and the next two sections.
The first pair ran side by side. In the second, the live load ended 22 s after the deadline. No answer was
wrong.

| Version | All handled, s | Refused | Live ack p50, ms | Live ack p99, ms | Ack p99 before the storm, ms |
|---|---|---|---|---|---|
| Without | 17.4; 14.7 | 0; 0 | 76; 53 | 444; 201 | 106 to 214; 31 to 52 |
| **With** | 26.1; 27.5 | 0; 0 | 34; 28 | 283; 141 | 70 to 328; 69 to 218 |

So the followers' longer wait also ends the refusals by itself at this rate. The new pace halves the live
p50, and **costs 50 to 90% more time for the storm**. It does not reach a p99 of 50 ms: on one core, a young
collection takes 12 to 30 ms, and the compiler takes up to 40% of the core for over a minute. On nodes
of two cores, 100,000 waits took 4.2 s with it and 4.0 s without, in one run each.

**The compiler's priority.** At nice 8 it took 10% of a saturated core, and both storms above were faster.
But the event loop then needed 47% of a core instead of 33% for the same sends, 45 s after the start. With
a killed node, one pair refused 0 sends against 16,382, and another 14,887 against 5,010. That is no
clear gain.

**Fault coverage.** The simulator's storms have 80 waits, and never reach the storm queue; `StormTest` does.
10,000 seeds also ran with a threshold of 2, a heap of 32 and scans of 8. None lost or repeated a timeout.
Twelve missed the fault-free handler limit, at 265 to 465 ms; of six of those, two also missed it with the small
heap alone. One more seed found a gap in the simulator's fault budget. `mailrun verify faults --faults
kill-in-storm,kill-all,pause-leader --scale 0.2 --rate storm=2500 --storm-period 20s` gave no wrong answer
in 546,000 runs. It **failed its time limits** 3,001 times, on cores with a load of 55. On 16 idle cores, 63e72d3 kept every
limit of the three faults, but **failed one check**: outside faults, the p99 of decisions was 111 ms, against
100, with a maximum of 125. A third of those samples are reads at the deadline of a storm of 50,000 waits.
bf0ca62, without the storm queue, had a p99 of 91 ms but failed the limit of 1 s: ordinary timeouts waited
behind a storm for up to 1.8 s. Each was run once.

**On nodes of two cores.** The storm of 100,000 in the performance page, alternating on an idle machine:

| Version | All handled, s | Live ack p50, ms | Live ack p99, ms | Worker CPU a send, µs |
|---|---|---|---|---|
| bf0ca62 | 1.95; 1.84; 2.49 | 19; 20; 19 | 54; 48; 46 | 103; 103; 94 |
| 53a6429 | 2.18; 2.69; 2.88 | 17; 17; 20 | 46; 56; 52 | 115; 109; 137 |

Other changes lie between those. So a second series reverted only 05f9fc1, with two benchmarks side by side
on a busier host. One of each two had workers with the default number of compiler threads, which made no
visible difference. These are the medians and ranges of six runs:

| 63e72d3 | All handled, s | Live ack p50, ms | Live ack p99, ms | Worker CPU a send, µs |
|---|---|---|---|---|
| Without the storm queue | 3.0 (2.5 to 3.7) | 20 (18 to 22) | 56 (45 to 65) | 93 (92 to 95) |
| With it | 3.1 (2.2 to 4.0) | 17 (15 to 21) | 51 (45 to 59) | 119 (104 to 128) |

The queue is kept, because the promise is that a storm does not stall live sends, and it helps most where
nodes are saturated. The price is worker CPU, and a target of 2 s that is met less often: 63e72d3 took
2.56, 2.28 and 2.82 s, and 83b6980 took 1.80, 2.38 and 2.38 s on another host.

The CPU of a storm's wait was not lowered.

## Refusals after a takeover

When one of three one-core nodes was killed, another fell behind for about a second, with its compiler and
the scans of its new partitions on the same core. The limit then fell from 4,096 to 256 within 3 s. At 256
to 364, the node answered 700 to 1,400 sends and starts in most quarters of a second, against 1,700 to 2,000
with no limit, because sends arrive in bursts. Its own refusals thus kept the limit low.

| Option | Verdict |
|---|---|
| Shrink at once only above two refusals for each answer | Three times the capacity is near that ratio. The limit went back to 2,770 in the surge, and goodput was 21,700/s, with 6,700 in the worst second. |
| **The same above one refusal for each answer. Otherwise shrink after 2 s, and only to 100 ms** (a64f28b) | Chosen. Goodput was 25,600/s, with 16,800 in the worst second. One run each. |

Each pair ran side by side for 38 s, with a kill after 3 s and a restart 15 s later. Only the last pair has the
followers' longer wait and the final check.

| Sends/s | Refused before | Refused after | Note |
|---|---|---|---|
| 10,000 | 0 | 0 | A quiet machine; the first option |
| 10,500 | 56,614 | 22,923 | |
| 9,000 | 74,166 | 39,904 | Ack p99 was above 130 ms before the kill |
| 10,000 | 73,910 | 67,707 | Ack p99 was above 1 s before the kill |
| 12,500 | 174,344 | 167,218 | Overloaded before the kill; the first option |

One more run of 9cde89e alone refused 59,729 of 270,000 sends. The machine stalled during its counterpart.
The limit therefore explains up to about half of these refusals, and a lack of CPU the rest. **The price is
latency:** in the second row, the worst second while the node was down had an ack p99 of 757 ms, where the old
limit held about 150 ms after the first 3 s. The run on six machines was not repeated.

## A hot run that continues as new

The purge of the old history read each event with a point read on the event loop, which was 11% of the
loop's samples in a 15 s profile. It now prefetches them in ranges (22a8050), as do terminating a run and closing
its mailbox. The commit that continues as new also rewrote every event of the inline entries, up to a few
thousand; they now go to the paced purge (9cde89e). Completing and cancelling a run were already
independent of its size. Only the search for an event to forward still reads on the loop when a run closes,
for at most 1,000 events.

| Version | Neighbours' ack p99 in the worst second, ms | The same, the second time in the process |
|---|---|---|
| Before | 35; 62; 50 | 30, in the last run |
| Prefetch | 71; 60 | |
| Prefetch, and inline entries in the purge | 49 | 21 |

Other seconds had 12 to 28 ms, with single ones up to 50. The 111 to 222 ms of the earlier runs, which had
a busy disk and not tmpfs, did not recur with any version. **I expected the reads to be the cause, and removing them did
not lower the first peak.** The second peak is much lower with either version, so the first is probably
code that runs for the first time; the AOT training has no purge. That was not confirmed by a profile.

## Open

- A backlog is read slot by slot, not oldest first.
- Waits whose deadlines differ by a millisecond are not one storm, and keep the guaranteed share.
- A leader does not see that a follower's store is behind, so a storm can still overload a slow follower.
- Purges now share the storm's quota. A mass purge was not measured with it.
