# CPU per send on three nodes of two cores

## Problem

The target is 40,000 sends/s on six cores, so at most 150 µs of CPU per send over all replicas, with
an ack p99 of 50 ms. The [baseline](baseline.md) was saturated at 30,000 with 186 µs, and had young
collections of 75 to 250 ms.

All runs use `scripts/bench-local --runs 100000` with its defaults (15% duplicates, 2% of sends to
busy runs, a new start for each finished run). The first measurements shared a machine with builds,
and one configuration gave between 180 and 230 µs. The tables come from an otherwise idle 32-vCPU
machine. Each row is **one** run, and two clusters ran at a time on one disk unless noted, so
differences under about 8% are noise.

## Each change by itself

[Followers that store checkpoints](follower-apply.md) came first: 283 to 231 µs at 15,000 sends/s.

The collector, at 15,000 sends/s on the busy machine:

| Collector | CPU µs | Ack p99 ms | Pauses |
|---|---|---|---|
| G1, 20 ms goal, growing heap | 231 | 125 | 30 to 90 ms |
| Parallel, fixed 2 GiB heap, 1.5 GiB young | 190 | 38 | 23 to 53 ms |
| ZGC, fixed 2 GiB heap | 220 | 36 | none |

The live heap is only 50 MB. G1 met its pause goal by shrinking the young generation until it
collected every 300 ms, which is shorter than a checkpoint, so every dirty run was promoted.

At 25,000 sends/s, each row changes one thing from the second:

| Variant | CPU µs | Ack p50 / p99 ms | Kept |
|---|---|---|---|
| Parallel, 1 GiB young, 8 MiB run cache, 2 ms linger | 133 | 8.8 / 26 | yes |
| The same with transparent huge pages for the heap and malloc | 131 | 8.5 / 24 | no: noise |
| Linger 4 ms | 109 | 13.3 / 25 | 3 ms |
| Checkpoints every 750 ms instead of 250 | 119 | 7.8 / 26 | 400 ms; a new leader executes this much |
| Flush after 128 MiB, compaction after 8 files | 122 | 9.0 / 47 | the 8 files only |
| No compression in level 0 and in indexes | 139 | 9.2 / 48 | no |
| Index blocks outside the block cache, serial memtable writes | 126 | 8.4 / 20 | no: memory would grow with runs |
| ZGC with a 64 MiB run cache | 128 | 9.1 / 28 | no; see below |
| Linger, flush, no compression and index blocks together | 115 | 14.0 / 50 | |
| The same with a 64 MiB run cache | 109 | 14.1 / 56 | 16 MiB |

ZGC was as cheap as Parallel here and 16% dearer in the first comparison. Parallel was kept because
it needs no spare core, which one-core nodes lack. A larger run cache helps only populations that
fit it, and every cached run is copied by the collector.

At 40,000 sends/s:

| Variant | CPU µs | Ack p50 / p99 ms |
|---|---|---|
| Defaults / RocksDB's threads at low priority | 112 / 109 | 26 / 332 and 24 / 176 |
| The same pair with huge pages | 96 / 96 | 19 / 118 and 18 / 96 |
| The same pair, one cluster at a time | 111 / 101 | 24 / 220 and 18 / 153 |
| Low priority, data in tmpfs | 97 | 17 / 52 |
| Low priority, RocksDB's writes limited to 48 MiB/s | 106 | 32 / 467, refusals |
| Low priority, 64 MiB/s, linger 3 ms | 104 | 15 / 109 |
| Low priority, 64 MiB/s, checkpoints every 200 ms | 120 | 39 / 432, refusals |

Compaction now runs at low priority. Flushes do not, because restart time depends on them.
[engine-cpu.md](engine-cpu.md) has the changes to the state machine.

Huge pages were then timed properly: three runs each, alternating, at 40,000 sends/s with 600,000
runs (`--skew 0 --no-replace`), on 0e65ab3.

| | CPU µs | Ack p99 ms | Storm of 100,000, s |
|---|---|---|---|
| Defaults | 104; 98; 100 | 80; 44; 63 | 2.06; 1.82; 2.10 |
| Huge pages for the heap and malloc | 98; 98; 109 | 49; 57; 122 | 2.03; 2.06; 2.06 |

They stay off. The later runs of 5fb798d in [Performance of 0.1.0](performance-0.1.0.md) had a worse p99
(270; 58; 130). Universal compaction of the indexes arrived in between, but the two commits were not
timed against each other, so this may be noise.

## Wrong guesses and discarded runs

- I expected a rate limit to smooth the disk. It slowed flushes, which stalled writes.
- I expected huge pages to help the memtable's skip list. No effect was measurable.
- The first pair of each series on a fresh machine was up to twice as slow (224 and 277 µs at
  25,000/s; 144 to 177 µs at 40,000/s, with refusals), with vCPUs waiting for the host. Those rows
  say nothing about their variants and are left out above.
- The first saturated runs were limited by worker credits, not by CPU: two workers with 1,024 credits
  at a 100 ms round trip handle 20,000 tasks/s.
- A timer index that moves its entry only when a deadline gets earlier would drop four of ten index
  writes in this benchmark. With real waits of hours, the stale entries fall due and each costs a
  cold read and a put, so it was not built.

## What remains

The CPU per send is inside the roofline's range. The tail is not: p99 is 30 to 45 ms in most seconds,
and 60 to 300 ms in the seconds in which three nodes compact on the one disk that also takes their
fsyncs. In tmpfs the same seconds reach 80 ms, from collections of 10 to 25 ms on top of four turns
per acknowledgement. Partitions per node (4) were not varied.

[tail-latency.md](tail-latency.md) continues this entry. It found that the cause was thread
priorities more than the disk, and it varies the partitions.
