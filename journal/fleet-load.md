# Twelve nodes under the target load

Twelve VMs of 2 cores, 600 workers and 40,000 sends/s. [Performance of 0.1.0](performance-0.1.0.md)
has the commands and the current figures. Each row here is one run, with other commits between the
rows, and on several sets of VMs. No gain below is isolated by alternating runs.

| Build | Live runs | Acked a second | Ack p50, ms | Ack p99, ms | Server CPU a send, µs |
|---|---|---|---|---|---|
| 302be35: followers execute, G1 | 1M | 31,345 | 375 | 5,505 | 439 |
| 4e18c30: followers adopt checkpoints, mixed collectors | 1M | about 20,000, falling | about 400 | seconds | |
| 74cc2a8 with pacing: throughput collectors | 1M | 38,359 | 59 | 2,310 | 281 |
| e024511, 10 minutes, two storms, a node killed | 20M | 35,245 | 78 | 3,850 | 332 |
| d9af6de with 8fe926a and 241ded9, one storm | 5M | 39,977 | 27 | 518; about 80 before the storm | 250 |
| 8770083, 29 s | 20M | about 35,000 | 35 to 115 | 1,250 to 13,900 by second | |
| 3bf0d6d, 10 minutes | 20M | 39,993 | 20 | 84 | 275 |

The fourth and fifth rows did not complete a run for every third event. The others did, and the last
also purged them. A storm of 1,000,000 took 210 s at e024511 and 42 s in the fifth row. It took 68 s at
f650f6f, with one node down and its repair under way, and 25 s at 3bf0d6d.

## What limited it

**The slowest VM.** Each node leads a twelfth of the runs, so one slow node sets every percentile
above p92. In the first set of VMs, two had no idle time and 20 to 30% steal while others were half
idle. Placement balances commands, not capacity.

**A slow follower could not return to the leader's checkpoints.** It kept the newest four (1.6 s).
Once it was further behind, it executed the log for eight more partitions, which made it slower
still. One node had 37,541 unapplied entries and three times the others' read CPU. In the 10-minute
run, the first storm started this, and the cluster never recovered: 39,247 acks a second in the first
100 s, then 36,635, then 32,257. Now the inbox keeps the oldest 64, and the timeout does not run while
the follower executes up to them (8fe926a). On three nodes, recovery after a surge went from 8 s to
3 s, one run each.

**The controller reacted to noise.** After a restart under uniform load it made nine hot splits and
dozens of snapshot transfers in four minutes. It now needs a persistent skew (933df19). In that run and
in the 10-minute one, some requests got no definite answer for 2 to 5 minutes. The cause was not
established; the overloaded followers and repeated leadership transfers are both candidates.

**Compaction.** With 7.7M runs a node it took 30 to 49% of a core, against 23 to 32% for the event loop.
The periodic flush makes small files, and the index family rewrote 200 MB for each 15 MB of them.
That family now uses universal compaction (241ded9). Its gain at that size was not measured.

**The collector.** G1 with a 20 ms goal paused for 30 to 150 ms twice a second, because the 64 MiB run
cache outlived every young collection. The throughput collectors with a 16 MiB cache pause for 20 to
80 ms every 4 to 7 s. That alone is enough to miss an ack p99 of 50 ms.

**Heartbeats.** 600 workers at one ping every 400 ms are 1,500 pings a second for each node. They
now ping once a second. The gain was not measured alone.

## The steady state at full size

The runs above left out most of the work: without `--steady-state`, few of 20M runs reach their third
event in 10 minutes. With it, 40,000 sends/s also bring 11,000 starts, completions and purges a second.
At 8770083 that saturated the cluster: 35,000 acks a second, with a p99 above 1 s. Each node's two
cores went to these, in percent of one core, from `/proc` over 6 s:

| Tunnel between VMs | Compaction | Event loop | Steal | Cold reads | Store writes and flushes | Idle |
|---|---|---|---|---|---|---|
| 60 to 70 | 8 to 56 | 21 to 38 | 10 to 30 | 12 to 36 | 6 to 18 | 0 to 28 |

### Packets to and from workers

A packet costs about 100 µs in these tunnels, and two thirds of a node's 6,900 packets a second were
on its 600 worker connections. With no load at all, their heartbeats cost 0.4 cores on each node.

| Option | Why not, or why |
|---|---|
| Ping rarely while a worker holds no task | A dead worker stays attached for longer, and a run could lose 2.5 s on each of several |
| Keep most workers on standby | Handlers that use CPU would overload the few active ones |
| Each worker leaves nodes that have over 64 workers, down to two | Built (7ccd49e). Every worker still gets an equal share. |

Together with time slices in dispatch (c2b77fd), which arrived in the same build, this left about 100
workers on a node. Packets fell from about 6,000 to 4,400 a second at 40,000 sends/s, and the tunnel
threads from 53 to 42% of a core. While runs were being started they fell from 5,700 to 2,500.

### Collectors

Four nodes each, in one cluster at 40,000 sends/s with 23M runs and a 2 MiB run cache, over 40 s. The
slow node below is left out.

| Collector | Median pause, ms | Longest, ms | Event loop, % of a core |
|---|---|---|---|
| Parallel | 13 to 22 | 20 to 47 | 28 to 39 |
| Parallel, huge pages, pre-touched | 8 to 10 | 19 to 34 | 23 to 32 |
| ZGC, huge pages, pre-touched | 0.1 to 0.3 | 2 | 32 to 37 |

With a 16 MiB cache, Parallel's median was 30 to 75 ms while runs were being started, and generational
Shenandoah's under 1 ms. The mean ack latency at the leader did not differ by collector: 14 to 18 ms
on nodes with idle time. On a node with a backlog, Parallel paused for 150 to 350 ms, and ZGC took 25
to 40% of a core.

### One slow VM

One node had no idle time, lagged as a follower, and had a mean ack latency of 670 ms beside 14 to 42
on the others. The cluster's p99 per second was 400 to 1,600 ms. **Killing that node** brought it to 50
to 330 ms. So the controller now moves leaderships away from a node whose commit latency stays at
three times the median. CPU use was rejected as the signal, because low-priority compaction fills the idle time of
healthy nodes too. Moving replicas was rejected because a snapshot costs the slow node more CPU first.

The first version used twice the median. While the runs were being loaded in a closed loop, the queue
formed on each node in turn, and the load began with 2 to 6 leaderships on a node. With three times, it
began with 2 to 5. No later set of VMs had a node as slow as that one, so the gain is not measured.

### Purges, cold reads and the heap

After [the store's changes](compaction.md), 1b043e1 had a p99 per second of 30 to 130 ms until the
purges began, and then 60 to 730. Three causes were fixed together (dde52f5, 4a676f7). Afterwards it
was 35 to 120 ms in most seconds with purges, with one run each on the same VMs.

| Cause | Evidence before | After |
|---|---|---|
| The retention index was scanned in every turn, with one seek for each entry | 7 to 17% of a core | Under 2% on most nodes, with a horizon of 6 s |
| One thread waited for every page-cache miss in turn | Nodes with 400 to 640 disk reads a second had 8 to 37% of their sends above 50 ms, and the others under 5% | Up to four threads. Not isolated: the later run had at most 170 reads a second. |
| The collector resized its generations onto untouched memory | Pauses of 57 to 140 ms after each resize, and about 10 otherwise | Medians of 7 to 21 ms, at most 33 outside storms |

With fixed sizes, huge pages and pre-touching on six of the nodes made no difference.

### Compaction, which still sets the tail

Each node alternated its compaction thread between two scheduling policies every 2 s, for 80 s. The
figures are means over the twelve nodes, and latency is measured at the leader.

| Intervals | Share of the time | Steal, % of a core | Mean ack, ms | Sends above 50 ms |
|---|---|---|---|---|
| Without compaction | 66% | 5 | 14.6 | 0.4% |
| Compaction at nice 19 | 16% | 16 | 23.8 | 5.4% |
| Compaction under `SCHED_IDLE` | 18% | 13 | 19.5 | 3.6% |

Steal rises as soon as both vCPUs are busy, and no priority inside the VM helps against that. These
were tried and not kept:

- **`SCHED_IDLE`** had fewer slow sends on seven nodes and more on five.
- **A cap of 20% of a core**, set with a cgroup to predict the gain of a rate limiter. The median p99
  per second went from 58 to 54 ms. Compaction needed more than that, so level 0 grew and cold reads
  rose to 35% of a core.
- **A linger of 5 ms** on six nodes saved no visible CPU.
- **`glibc.malloc.hugetlb=1`** on two nodes put only 20 MB into huge pages.

### The generator

- `--check-after` had a timer and a thread wake-up for each finished run. That took 1.4 cores, and the
  generator's VM had 1 to 2 cores of steal. Checks now start every 20 ms.
- With ZGC and no heap limit, the generator touched 9 GB of new memory and stalled for seconds. These
  VMs get their memory from the host on first use. Its heap is now fixed and pre-touched.
- One run reported 49 missing runs. It was started without `--check-after` and `--run-retention`
  against nodes with a retention of 2 minutes, and its check ended 2.3 minutes after the first send.
  The 20 that it printed were among the first 16,000 runs started under load, which fits runs that
  completed early. It was not proved for each.
- The ack p99 is 180 to 450 ms in the first four measured seconds of the last run, and an earlier run
  had the same step. The generator makes its first HTTP requests then, for the CPU times, so class
  loading is the likely cause. Those seconds are in the published figures.

### A restart under the full load

At b865585, two nodes were killed together and restarted at once. They replayed their logs in 10 and
18 s, and were ready after 41 and 136 s. One that was down for 60 s, during a storm, needed 214 s. A
returning node executes the log of all its 12 partitions, which is three times a leader's cold reads,
so it gains on the leaders slowly. Three episodes of 5 to 9 s in those minutes, outside the storm and
the kills, refused about 4,000 sends a second; their cause was not established.

## Wrong guesses

- That 7,200 connections would be the problem. They attached in seconds, and I/O for clients was
  about a quarter of the event loop. That conclusion was wrong in turn: it ignored the tunnels.
- That a 10 ms linger would rescue the second row. The nodes with G1 still saturated.
- That `-XX:+AlwaysPreTouch` should be the default. It removes page faults from collections, but
  commits 1.5 GiB for every idle test node, and delayed start-up by seconds on these VMs.

## Runs that the benchmark reported as missing

With a retention of 1 to 3 minutes, the four degraded runs reported missing runs: 127,683, 746,205,
2,403 and 110. The two storms of the 10-minute run reported 275,608 and 421,245. In each, some
requests or checks were minutes late: the checker's threads waited on the slow partitions while other
finished runs passed their retention, and retried sends took up to 289 s. Every finding that was
printed is a run that does not exist, which fits that. **It was not proved for each run.** Runs that
kept up, and all runs with the default retention, reported none.

The benchmark had also read a storm's runs only at the end, after any short retention. It now reads
them from 30 s after the deadline.

### A local reproduction, checked for each run

**The code.** Only `Retention.purgeRun` hides or deletes a run. It decides from the run's record, not
from the index entry that triggered it: the run must be closed, and log time must have reached
`closedAt` plus the retention. A stale or repeated `PurgeRun` therefore cannot delete a run early. A
read confirms leadership and loads the record first, and a moved slot has its own result code. Splits,
snapshot transfers and checkpoint adoption were not part of this review.

**The experiment.** Three nodes of one core each had `--run-retention 10s --history-retention 10s`.
In each benchmark one node was killed with SIGKILL and restarted 8 to 12 s later. Temporary logging
recorded every deletion on every node (time, `closedAt`, status, event count) and every missing run in
the benchmark (time, event count, last send). The two logs were joined by run ID.

```sh
scripts/bench-local --runs 30000 --steady-state --warmup 5s --run-retention 10s ...
```

| Further options | Acked a second | Runs deleted | Missing | Least time from the last send, or deadline, to the read |
|---|---|---|---|---|
| `--rate 20000 --duration 45s --check-after 8s --storm-runs 10000 --storm-at 10s` | 8,080 | 122,272 | 860, all of the storm | 37.0 s |
| `--rate 16000 --duration 40s --check-after 11s`, late on purpose | 9,275 | 124,239 | 20,652 | 11.1 s |
| `--rate 14000 --duration 55s --check-after 3s`, generator stopped for 25 s | 5,245 | 80,517 | 9,447 | 26.3 s |

- All 327,028 deleted runs were completed, at least 10,000 ms of log time earlier.
- Each of the 30,959 missing runs had a logged deletion before the read, with all its events: three,
  or none for a storm's run. No other run was missing.
- The time of the acknowledgement is the wrong criterion. In the third row, 693 runs were missing less
  than 10 s after the generator processed their last acknowledgement, and one after 3.1 s. They had
  closed while it was stopped. The send's scheduled time is a lower bound on the closing time.
- In the third row, 15 duplicates were refused with `run_not_found`, each after its run's logged
  deletion. The guarantee excludes such a retry, but the benchmark still counts it as a wrong answer.

**The decision.** The benchmark's verdict was wrong for these runs, and the engine was right. Ignoring
all missing runs under `--check-after` would hide a real loss. With `--run-retention`, a missing run is
now `unchecked` (exit code 3) only if its third send or its storm's deadline is that old.

This shows the mechanism, on three nodes with one clock. The twelve-node runs had no such logs, so
their missing runs remain unproved individually.

## With the record log and one linger

Twelve VMs of two cores held 20M runs, on their 20 GiB root disks. Three VMs of eight cores ran 600 workers
(`scripts/bench-workers 200 3`), and one the generator. Steal was 2 to 33% of a core. One run of 52dd363:

```sh
mailrun bench --addresses ADDRESSES --runs 20000000 --steady-state --rate 40000 --warmup 130s \
  --duration 560s --split-at 300s,400s,480s --storm-runs 1000000 --storm-at 490s \
  --check-after 3s --run-retention 2m --timeout 120s
```

| Phase | Ack p50, p99, ms | |
|---|---|---|
| Five minutes without a fault | 15, 49 | 171 µs a send; send to handler p99 120 ms |
| A node's death and 100 s without it | 15, 52 | |
| The 80 s from its start | 15, 41 | Ready after 23.8 s |
| A storm of 1M | 19, 58 | Decided in 73 ms, handled in 14.1 s |

Nothing was refused, and all 28,592,361 runs were right. The CPU figure is from `/proc`. The benchmark printed
158 µs, which lacks one node's share, because that node was killed as the meter stopped. A node used 0.34 of a core
in the event loop, 0.11 in the store, 0.055 in the log and 0.03 for reads. About a quarter of the loop is sockets and
polling; the rest is spread thinly over engine and protobuf code, in entries of about seven sends.

| Other rates | Result |
|---|---|
| 100,000/s from two generators, 120 s after 130 s, 4a13e3a | 99,210/s acknowledged and 0.8% refused; ack p99 176 and 207 ms; 108 µs a send. The refusals came in episodes, one of them while a VM had 65% steal. Nodes had 0.3 to 0.7 idle cores on average. |
| 2,000/s to 200,000 further runs, 60 s, checked at the end | 0.143 of a core a node; ack p99 46 ms |
| The same with `--check-after`, whose blocking reads end the deferral of turns; 4a13e3a | 0.36 of a core; ack p99 14 ms |

These were tried and not kept, except for the 6 ms:

| Change | Result |
|---|---|
| Scheduler slices of 0.1 ms for the loop, the log and the readers; also `SCHED_IDLE` for compaction and the compiler | Alternating every 5 s, the median second's p99 was 69, 72 and 75 ms |
| Checkpoints in fragments between appends (21edbd8, removed in c102b48) | I expected less head-of-line blocking. Alternating every 5 s, the p99 was 27.8 ms without and 28.0 with them, and storms were alike |
| At most 12, 6, 4 and 2.5 ms of queue delay in storms of 700,000 | Median second's p99 about 72, 57, 52 and 49 ms; handled in about 8, 11, 12 and 19 s. No value meets both targets |

## Twelve aged nodes

**Question.** Do twelve aged nodes of two cores, with disks of 3,000 operations and 125 MiB a second, sustain 40,000 `long` sends/s, with continuous
backups and through the replacement of a node? One machine of 32 cores cannot answer it: the nodes alone take 24 cores, and they would share one disk.
The smallest cluster for it has the twelve nodes, two machines for workers, one generator, and five for an S3 store that holds the backups.

### The first run, at 831c17de

Twelve machines in three zones, with TLS, a memory limit of 2 GiB and those disk limits. They held 1M live and 200M closed runs, which is 6.4 GiB of live
runs and 50M closed ones on each. So the memory was a third of the live bytes, not a quarter. Hosts took 10 to 25% of a core from each node, and the tunnels about 45%. One run, 21 core-hours.

| Phase | Ack p50; p99, ms | Refused |
|---|---|---|
| The first 30 s of the warm-up, at 25,000/s | 40 to 170; about 1,000 | Some hundreds a second |
| 25,000/s, 120 s | 20; 131 | 0 |
| 40,000/s, 120 s | 50; 500 | 873 |
| 25,000/s, 240 s from the emptying of one node | 43; 1,442 | 46,567 |

Neither rate was sustained. Servers took 513 µs a send at 25,000/s. Nodes did 1,000 to 1,600 reads a second and wrote 30 to 55 MB/s; the sources of the refill reached 3,000 reads.

| Finding | Evidence |
|---|---|
| The compiler takes a third of a core for three minutes | 30 to 41% on a slow node, despite the AOT cache and the warm-up |
| Cleaning the record log begins after some minutes, and costs as much as the store's writes | The flush thread went from 0 to 21% of a core. [The cause was probably the archive's merges](aged-store.md#wrong-guesses) |
| Backups fall behind | An increment took over 100 s. One node that answers late, or one change of leader, fails the whole backup. The newest was 447 s old at the end |
| The first full backup is slow from a cold disk | About 14 MB/s a node, with 1,000 to 1,400 reads a second |
| The refill runs at 15 to 35 MB/s, and repeats its work | It had not ended after five minutes. Leaders changed, and each change began the live runs again |
| The busiest runs fall behind | Send-to-handler p99 452 ms at 25,000/s. The busiest of the Zipf distribution gets about 150 events a second, and each needs a commit of its own; this cause was not isolated |

The check reported 41 runs as `RUNNING after its last event`, all in the second second of the warm-up. I read five, and each had completed within 2 s of the load's start.
The checker's timeout of 60 s without progress had begun before its wait of 133 s for the start. It now counts from the start of each check. My first fix restarted the shared timeout, which a review found would hide a stall of all handlers. The other 347,601 runs were right.

### The second run, at 1fd504ba

The same phases on other machines, 17 core-hours. The build had the changes of [compilation](compilation.md), [the aged store](aged-store.md), [copies](copies-under-load.md) and [capacity](capacity.md).
All 309,141 checked runs were right. Two runs on different machines isolate no change.

| | First | Second |
|---|---|---|
| Steal at 25,000/s, by node, % of a core | 2 to 38 | 6 to 67 |
| Server µs a send at 25,000/s | 513 | 400 |
| The compiler, after a minute of load | 30 to 41% on a slow node | 4 to 10% on the two nodes that I read |
| 25,000/s: ack p50; p99, ms | 20; 131 | 39; 254 |
| 40,000/s: ack p50; p99, ms | 50; 500 | **162; 3,080** |
| Refused at 40,000/s | 0.02% | **18%** |
| Reads a second at 40,000/s, by node | 1,100 to 2,100 | 1,300 to 2,950; the limit is 3,000 |
| During the refill: ack p99, ms; refused | 1,442; 46,567 | 299; 540 |
| The newest backup at its oldest; at the end | 447 s; 447 s | 231 s; 13 s |
| Snapshots begun; their groups | 30; 10 | 8; 8 |

**The second run is worse at 40,000/s, and I do not know why.** There are three candidates, and the next run should separate them:

- Backups now complete, so their reads compete with the load. In the first run they were starved.
- The hosts took more CPU, from two nodes half a core or more.
- Two new mechanisms may feed each other. A node evicts the runs that it follows from the page cache, and leadership follows latency. So a transfer goes to a cold node,
  which then reads more and looks slow. One node's count of leaderships changed at six of fifteen samples.

The first run's load on the flush thread was probably not cleaning, as I wrote above, but merges of the small preloaded runs; see [the aged store](aged-store.md).
