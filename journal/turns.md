# One linger for each acknowledgement, and warm leaders

All figures come from short runs on AMD EPYC VMs, so none is a sustained figure. Equal settings
differed by up to 15% in CPU and by a factor of 2 in latency. Unless noted, the workers and the
generator ran on another VM, behind a tunnel.

## Problem

An acknowledgement waited about three lingers: for the proposal, for the follower's write and answer,
and for the leader's application. A run that reads one stored event in each wait paid that for every
event. A nearly idle node used a third of a core, and a restarted one led with uncompiled code.

## Partial turns

A peer's message, a finished fsync and a finished read now start a partial turn at once. It applies,
writes and sends, but proposes nothing. It also omits heartbeats: with steady reads, each reply would
start the next round of confirmations. Forwarded requests leave once in each linger, which replaced
their own policy of four frames a turn. They still linger twice, and HTTP was not measured.

An experimental build changed its settings every 11 s under one load, so that all rows share warm JVMs.
Three nodes of two cores on one VM, `bench --runs 100000 --steady-state --rate 20000`, retention 20 s:

| Linger, ms | Partial turns | Poll interval, ms | Loops, cores | WAL, cores | WAL wake-ups/s | Ack p50, ms |
|---|---|---|---|---|---|---|
| 3, as before | No | 1 | 1.31; 1.25 | 0.17; 0.16 | 3,431; 3,243 | 16; 32 |
| 8 | Yes | 0.25 | 1.46; 1.49 | 0.18; 0.19 | 3,107; 2,860 | 16; 34 |
| **8, with expedited tasks** | Yes | 0.25 | 1.39 | 0.17 | 3,154 | 13 |
| 8, not aligned | Yes | 0.25 | 1.47 | 0.20 | 3,831 | 12 |
| 8 | Yes | 1 | 1.32 | 0.15 | 3,125 | 14 |
| 16 | Yes | 0.25 | 1.15 | 0.10 | 1,718 | 30 |

The second figures and the last row fell into a period in which latency doubled for every setting.

**I expected less CPU at equal latency, and got slightly more.** A node now syncs once for each leader
instead of once a turn. Aligning the lingers to cluster time saves a fifth of the WAL thread's wake-ups,
and no measurable CPU. It should matter more with the eight leaders of a follower in a large cluster,
which was not measured. The short poll interval costs about a tenth of the loop. It was kept at first because an
expedited commit passes four polls.

## Heavy load

Three nodes of two cores on the 32-vCPU VM, with the record log, 300,000 runs and 52,000 sends/s. The settings
changed every 8 s, in four rounds. The figures are medians; those of latency are over 24 single seconds.

| Linger, ms | Poll interval, ms | Checkpoint interval, ms | Server µs a send | Loop µs | Ack p50, p99, ms |
|---|---|---|---|---|---|
| 8 | 0.25 | 400 | 68.5 | 36.5 | 18, 53 |
| **4** | 0.125 | 400 | 71.1 | 37.5 | 11, 32 |
| 8 | **1** | 400 | 66.2 | 34.2 | 16, 43 |
| 8 | 0 | 400 | 71.8 | 35.8 | 23, 75 |
| 8 | 0.25 | 160 | 71.8 | 37.5 | 16, 45 |
| 8 | 0.25 | 900 | 68.2 | 35.9 | 18, 49 |

6784fa8 therefore halves the linger from 28,000 commands a second on a node, and polls eight times in a linger.
A [busy run](#a-busy-run) now suspends the poll interval, which was the reason for the short one.

## A nearly idle node

Three VMs of two cores, at 500 sends/s in all:

| Linger, ms | Partial turns | Poll interval, ms | Cores of a node | Ack p50, p99, ms |
|---|---|---|---|---|
| **0** | | | 0.36 to 0.42 | 5, 15 |
| 8 | No | 2.7 | 0.16 to 0.20 | 24, 33 |
| 8 | Yes | 0.25 | 0.30 to 0.35 | 10, 18 |
| 8 | Yes | 1.5 | 0.21 to 0.25 | 12, 20 |
| 16 | Yes | 3 | 0.14 to 0.19 | 19, 28 |
| 32 | Yes | 1.5 | 0.12 to 0.16 | 24, 44 |

Without a linger, the largest items are fsync (13%), polling (13%), sending (8%) and cold reads (8%), and
the kernel's context switches lead the leaf frames. Only fewer turns remove those. But a linger of 32 ms would
limit a caller that waits for each answer to 30 calls a second.

Since 8e53395, a client marks its frames as deferrable once it has made 200 asynchronous requests a second
for 5 s. If its rate then falls by a third, the load did depend on the answers: it stops, and tries again
after 10 to 160 s. A node lingers for 32 ms only while all its requests are deferrable, and for 16 ms from 1,000
commands a second; a first threshold of 6,000 gave ack p99 42 to 50 ms at 5,000 sends/s.
On the same VMs, a node then took **0.12 to 0.13 cores** instead of 0.39, with ack p50 23 ms
and p99 39 to 41 ms. One caller that waits, such as the benchmark's `--check-after`, restores the old cost.

## A busy run

From its ninth commit, a task starts a turn at once on the worker and on the leader. Each outcome is
still in the log before the handler sees it. `BusyRunBenchmark` ran beside `bench --runs 100000 --rate
20000`, with all processes on one VM of eight cores. Each figure is one run of 2,000 events, in a JVM that
starts cold.

| | Events/s |
|---|---|
| 7311692, on another VM | 85 |
| 5536bb4, with less inlining (see below) | 230; 174; 399; 394 |
| 7e579c5 | 119; 210; 247; then 317 to 371 in eight runs |

Without other load and without a linger, the rate rose from 167 to 1,557 over eight runs.

I expected the four delayed polls of a cycle to be the cause, but removing them alone changed nothing
(259 to 459 against 322 to 432, warm). Timestamps of that build divide a mean cycle of 2.2 ms like this:

| Part | Mean, µs | p50 |
|---|---|---|
| From the commit's arrival to the follower, with a full turn for all partitions | 328 | 240 |
| The follower's write and fsync, with two thread hand-offs | 586 | 392 |
| From there to the answer, with the entries of all partitions | 545 | 330 |
| The worker and its sockets | 727 | 514 |

Since deea785, such a commit proposes only its own partition's commands, and the leader and its followers
poll without a delay. On eight cores of the 32-vCPU VM, with one for `BusyRunBenchmark` and 50,000 other runs:

| | Runs 1 to 5, events/s | Runs 6 to 12 | Their median |
|---|---|---|---|
| f6358c4 | 96 to 236 | 392 to 490 | 418 |
| deea785 | 237 to 432 | 467 to 577 | **542** |

The target of 500 holds in the median once the worker's JVM is warm, and not in every run. At 6718112,
runs 6 to 14 had 115 to 686 events/s, with a median of 509.

## Warm-up

The optimizing compiler needs 17 to 22 s of CPU in a node's first 45 s under load, even with the AOT cache.
A started node now puts a temporary node in memory under load for 10 s, and asks for no leadership
meanwhile. That node uses the production event loop: code that was compiled for other classes would be
deoptimized by the first real command. It cannot warm sockets, TLS or RocksDB; replication does that. The
warm-up ends once the real node has proposed 1,000 commands, so it delays no election after an outage.

One of three nodes was restarted four times at 15,000 sends/s, with the AOT cache. The second of the
shutdown is left out.

| `warm-up` | Seconds with ack p99 above 50 ms | Worst second, ms |
|---|---|---|
| 0 s | 8 of 24; 21 of 23 | 259; 317 |
| 10 s | 1 of 29; 3 of 30 | 84; 132 |

The limit of 50 ms in every second is still missed. A restart of all nodes was not measured.

## Not kept

| Change | Result |
|---|---|
| `-XX:FreqInlineSize=100 -XX:InlineSmallCode=1000` | Compiler time fell from 21 to 9 s and from 17 to 8 s, but the warm loop took 7% and 8% more |
| `-XX:InlineSmallCode=1000` alone | From 17 to 14 s, and 5% more |
| Encoding commands and tasks on arrival, while they are in the processor's cache | 3% of the loop in one run: noise |
| Transparent huge pages | The same |

The last two were [kept later](event-loop-cpu.md), with other changes.

## Against the release

`bench --runs 200000 --steady-state --rate 40000 --warmup 45s --duration 20s --check-after 3s`, retention
20 s, RocksDB, without the AOT cache, in alternating runs. Both versions nearly saturate this VM, and all
runs but the release's second refused sends. No answer was wrong. **A loss of 5% on the servers and about
40% on the workers remains.** The loops took 1.93 and 2.03 cores, against 1.76 to 1.84.

| | Server µs a send | Worker µs | Ack p99, ms |
|---|---|---|---|
| 7311692 | 124; 122 | 22; 23 | 220; 160 |
| 5536bb4 | 150; 150 | 36; 34 | 627; 602 |
| a0f8d18, with a retention queue eight times as large | 130 | 28 | 301 |
| 7e579c5, with the scans fixed | 129 | 32 | 485 |

5536bb4 read retention entries 6.5 s ahead, which overflowed the queue. The evicted ones were then read
with one seek each, on 0.26 to 0.44 cores instead of 0.06. Before that change, the fault fixes alone left the
loop's profile as it was (6,253 against 6,175 samples). A worker now also decodes each step result once
more, to check that it survives the round trip.
