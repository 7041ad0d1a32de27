# Why a send costs more than in 0.3.0

## Problem

Three figures were worse than before, without a known cause: the CPU of a `long` send, the peak on eight cores, and the time that 1,500 long runs took to close.
The targets remain 50 µs and 70,000 sends/s for `long`. **Both are missed, and a send still costs more than in 0.3.0.**

## The CPU of a send

Three nodes of two cores on an otherwise idle VM, with the AOT cache of each build, and the [documented command](../docs/performance.md#compared-with-030) with 12 s
measured. The builds alternated. No answer was wrong.

| | 0.3.0 | deb0191b |
|---|---|---|
| At 25,000/s: server µs a send | 124, 121, 124 | 164, 153, 146 |
| Worker µs | 42, 43, 45 | 59, 57, 49 |
| Ack p99, ms | 27, 27, 29 | 41, 28, 37 |
| Send-to-handler p99, ms | 36, 32, 38 | 63, 80, 60 |
| At 70,000/s: acknowledged a second | 42,100; 48,600; 47,500 | 31,000; 34,200; 40,100 |

That is 24% more by the medians. The first run of the new build waited 2.3 s for its host. With only a twentieth of the remaining runs checked, other VMs gave 131 to 137 µs, three times with 4,000 runs and once with 10,000.

[Compilation](compilation.md) is 20 to 40 µs of a figure from the first minute, but 0.3.0 pays for that too, so it does not explain the difference. Profiles show these additions. I did
not bisect, and they are estimates from shares of a profile:

| Addition | µs a send |
|---|---|
| Archiving: zstd 3, the reads with their own execution 3.5, the command 2, files 3. A purge of 0.3.0 cost part of that | 12 |
| The state file at each sync of the log, before its calls of `stat` were halved | 2 |
| Clock rounds and signed disk marks | Not separated at this rate; 6 at 6,000 sends/s |

The threads are not the cause. Each row is one run on one VM, at 25,000 sends/s and then 70,000. The workers' CPU shows how fast the VM was in that run.

| Threads of a node | Server µs | Worker µs | Acknowledged of 70,000/s |
|---|---|---|---|
| **Node loop, I/O loop and jobs** | 135 | 51 | 43,600 |
| The I/O loop polls as rarely as the node loop | 147 | 55 | 31,900 |
| Jobs without an I/O loop | 154 | 62 | 29,700 |
| One loop | 135 | 50 | 34,500 |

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

## What prevents 50 µs

The profile is flat. On one unreplicated node at 9,000 sends/s, which took 130 µs a send, no method had more than 5%.

| Part | µs |
|---|---|
| Executing sends and commits, without sealing | 20 |
| Sealing | 11 |
| Decoding, encoding and compressing the record | 12 |
| Parsing, validating and encoding requests, entries and frames | 16 |
| Archiving | 10 |

Removing the record's rewrite and sealing entirely would leave over 100 µs. A redesign must therefore also replace protobuf's objects in requests, commands and tasks, and
was not attempted. A replica still writes 2 KB of records a send.

Archive files are now written without intermediate copies (34aeecd8), which were 8 of the 91 KB that a send allocated. A later profile had 74 KB, but under less overload. The CPU of that change, and of
the single `stat`, is below the noise.
