# Why a send cost more than in 0.3.0

## Problem

At deb0191b, a `long` send took 164, 153 and 146 µs of server CPU, against 124, 121 and 124 in 0.3.0. Workers took 57 against 43, and goodput under overload was 28% lower.
The profile was flat. The targets are 50 µs and 70,000 sends/s.

**A `long` send now costs about what it did in 0.3.0. Its goodput under overload is still 13% lower, `short` is still slower, and both targets are missed.**

## Method

Equal builds differ by up to 20% between runs, even on an otherwise idle VM of 32 AMD EPYC cores. So two clusters of three two-core nodes ran at the same time on its two halves, and
swapped halves between runs. Each **pair** had 20,000 sends/s for 10 s after 35 s of warm-up, and then a surge. The CPU of each thread came from `/proc`. Pairs of the same two builds mostly agree within 3%.

Profiles on a busy machine misled me for the first half hour. The optimizing compiler has a low priority and never finished there, and the workers fell behind, so they showed slow code on the path for backlogs.

## Where a send's time goes

µs for a `long` send. The first column of figures is from one run; the others are one pair, on another VM, which waited under 1 s for its host.

| Threads | Before (8900dbf0) | 0.3.0 | After |
|---|---|---|---|
| Node loop | 59.0 | 90.8 | 91.2 |
| I/O loop | 30.0 | | |
| Jobs | 19.6 | | 0 |
| Store | 19.0 | 19.0 | 20.7 |
| Write-ahead log | 11.5 | 11.3 | 11.5 |
| Flushes, with the archive's files | 4.7 | Under 0.5 | 4.6 |
| Reads for archiving | 3.8 | | 3.2 |
| Other reads and scans | 3.0 | 4.1 | 3.5 |
| RocksDB | 3.3 | 3.0 | 2.8 |
| Garbage collection | 1.2 | 0.8 | 1.2 |
| Compilers | 10.6 | 10.0 | 8.9 |
| **All** | **166** | **141** | **149** |
| Of which in the kernel | | 30 | 36 |

That is the worse of the two last pairs; the other had 140 and 144. Both releases allocate 74 KB a send, and make about 0.5 disk writes. Each node's loop and log thread each wake 1,000 to 1,400 times a second.

## Causes and changes

| Cause | Evidence | Change | Own gain |
|---|---|---|---|
| **The I/O loop and jobs, on two cores** | One pair: 179 µs, and 160 with `--cores 1`. The three threads took 118, and one loop 97 | An I/O loop needs four cores. Jobs leave the loop only while it is saturated (b1b5474e) | 18 µs. Six pairs with 0.3.0 then had ratios of 0.98 to 1.01, and one of 1.08 on a contended host |
| **Archiving during a surge** | Per send, the store thread took 50 µs in a surge, against 21 to 30 in 0.3.0 | It is deferred while admission refuses commands, for up to 30 s (a8a24019) | Goodput rose from 0.73 to 0.82 of 0.3.0's, to 0.89 to 0.93 |
| **A worker's growing heap** | 3,700 to 47,000 page faults a second in four runs of six, against one of six for 0.3.0. A worker now allocates less, which probably prolongs the growth | A young generation of at most 256 MB (191205ee) | Under 30 faults a second in six runs of six |
| A snapshot of the store for each query's items | A profile | None is opened (aeed8550) | About 3 µs of the scan thread on `short`, between two VMs |
| A new MAC for each disk mark; a cursor for most archived runs | A profile | b704976c | Below the noise |

An earlier version of this entry said that the threads were not the cause. It rested on one run of each variant, whose differences were those of the VM. Jobs and the I/O loop probably
cost so much because a command's objects move between the caches of two cores; the VM has no counters to show it. Nodes with more than two cores share jobs from half load, and were not measured again.

The generator ends a run after 50 offered events, so a surge closes runs 3.5 times as fast, however few sends are accepted. 0.3.0 purges those runs 30 s later, after the measurement. Deferring moves the archiving there too:
it helps in a surge, and not in a lasting overload.

### Not kept

| Idea | Result |
|---|---|
| The default inlining | The loops took 5% less in one pair, and the compiler 59 µs instead of 9 |
| `-XX:AllocatePrefetchInstr=3`, since the default on AMD is a non-temporal prefetch | Ratios of 1.01 and 1.01, as without it |
| A leader delays its own sync until the next message of a peer | The log thread woke 3,400 times a second instead of 3,600. The second peer's entries still need another sync |
| All syncs wait until a quarter of the linger has passed (f11fca70, removed by e9b66bd7) | Ratios of 1.02 and 0.98, against 1.03 and 1.06, at the same latency. That is two pairs, without a failover or a larger cluster. It is the next thing to try |

## The result

The releases alternated, with their AOT caches and a retention of 30 s. The new build is aeed8550, before a rebase. No answer was wrong. `long` ran alone, with 10,000 runs,
12 s at 25,000 sends/s and 8 s at 70,000.

| `long` | 0.3.0 | 0.4.0 |
|---|---|---|
| Server µs a send | 120, 139, 146 | 135, 130, 128 |
| Worker µs | 41, 55, 50 | 52, 48, 54 |
| Ack p99, ms | 28, 32, 39 | 30, 30, 26 |
| Send-to-handler p99, ms | 32, 43, 98 | 51, 65, 52 |
| In the surge: acknowledged a second | 45,900; 43,400; 42,500 | 34,900; 37,900; 42,800 |
| Ack p99, ms | 471, 942, 803 | 643, 500, 518 |
| Send-to-handler p99, s | 1.3, 1.4, 1.5 | 4.8, 4.9, 4.4 |

The new build read only a twentieth of the runs that remained at the end, so its handler latencies give more weight to busy runs. I do not know how much of their difference that explains.

`short` had 100,000 runs, 10 s at 20,000 sends/s and 6 s at 100,000. Two clusters ran at once: in one, the generator described each run 3 s after its end. The first runs of 0.3.0 waited 657 s for their host.

| `short` | 0.3.0 | 0.4.0 |
|---|---|---|
| Each closed run is read: server µs a send | 228, 145, 142 | 175, 178, 158 |
| Acknowledged a second in the surge | 34,000; 44,600; 49,900 | 27,700; 28,400; 36,800 |
| None is read: server µs | 208, 131, 139 | 144, 144, 133 |
| Acknowledged a second in the surge | 17,000; 46,200; 51,600 | 34,200; 31,700; 42,500 |

0.3.0's compiler took 26 to 34 µs of such figures, and the new one's 7 to 13, so **the difference between warm nodes is about 20 µs larger.** `webhook`, `long-plain`, failovers and aged clusters were not measured with these changes.

## What stands in the way

**`short` pays for the archive.** It closes a run for every 3.5 sends, in the closing command, which cannot be deferred.

| Threads, µs a `short` send in one pair | 0.3.0 | 0.4.0 |
|---|---|---|
| Store and flushes | 15 | 35 |
| Reads and scans, for describing each closed run | 9 | 36 |

A description reads a block of 16 KB from each of two files, decompresses both, and opens one of the files each time. That takes about 90 µs. Smaller blocks, or keeping the newest rows in memory, would
trade it for disk space or heap. Neither was built.

**No part of a `long` send is large.** These are shares of a profile of one unreplicated, overloaded node, whose loop took 87 µs a send:

| Part of the node loop | Share |
|---|---|
| Decoding and encoding records | 24% |
| The rules of sends and commits | 17% |
| Sealing | 12% |
| Parsing, validating and admitting requests | 11% |
| Encoding and compressing entries | 6% |
| Archiving; queries; building tasks; answers | 3 to 4% each |

No method exceeds 6%, and most of the leading ones are the first to touch an object. The threads besides the loop and the compilers already take 47 µs. So 50 µs needs both a log that is the store, and commands, tasks and records
without protobuf's objects. [The appending layout](appending-runs.md) shows why the first is hard.

## Eight cores

0cbec895 had reached 78,500 sends/s, and later builds about 60,000. On one VM, with the [same command](several-loops.md#method) and one run each, the old build reached 37,100 and the
new one 46,500. So I found no regression between them. The new one held 74,000 to 87,000 for its first 12 s. Afterwards handlers were 49 s behind at the median, and the store, read
and scan threads took 77 µs a send, against about 23 on two cores at 25,000/s. I did not find out whether the backlog or the VM's disk and memory cause that.

## Runs that close together

**They had never closed late:** by their `closedAt`, all 1,500 closed within 0.4 s. The 18 s were those of the script's 3,000 sequential reads, which waited behind archiving.
A run with 1,000 events took 8 ms on the loop, and 12 ms of reads. Those reads followed the proposal, so the partition's later entries and all reads of records on the node waited for them.

Each row is one run, with all processes on four busy cores. Only the first had the nodes' AOT cache. The reads alone take about 8 s.

| | The first 250 runs are read after | All, after |
|---|---|---|
| Before | 16.8 s | 24.4 s |
| A hash map for the items, and a charge for both purges (e0a15948) | 15.7 s | 25.1 s |
| **And the reads precede the proposal, on threads of low priority** (869e20a9) | 8.7 s | 20.4 s |

I expected the first change to halve the time, and it changed nothing that I could measure. Reads are still four times slower while the archiving lasts. A command
cannot yield, and reusing the result of the reads' execution would need proof that no buffered write has changed an item.
