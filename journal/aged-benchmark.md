# The aged benchmark

## Problem

Every figure up to 0.3.0 purged closed runs after two minutes, and had its live runs mostly in memory. One node with
the keys of 50M closed runs, which were not valid runs, had shown about 33 µs more for each replica. The store's redesign
needed a benchmark with the default retention that takes minutes, and whose answers can be checked.
[docs/reference/benchmark.md](../docs/reference/benchmark.md#the-aged-cluster) describes the result.

## Design

| Question | Choice | Rejected |
|---|---|---|
| Where runs come from | Templates that the test kit executes with a manual clock, copied under other IDs | Sending 50M runs takes a day. Templates from a real cluster would have today's times. Rows built by hand would drift from the engine. |
| How they are stored | Sorted files in four levels, then one compaction of each file within its level, because only a compaction writes blob files. The loader reads the options that the store recorded. | The write path alone: it took 30 to 80 s for 8 GB, where bulk loading takes 25 to 60 s for 49M runs |
| Which runs are in the record log | The newest take the write path, first as open runs and then as closed ones | Writing segments, which would tie the loader to one more format |
| Size of closed runs | Full size for those that expire during the run, and about 110 bytes for the others | 50M `long` runs take 320 GB a node |
| Copies for three nodes | Hard links for RocksDB's files | Three copies would not leave room for two clusters on a disk of 80 GB |
| Memory | A cgroup of 2 GiB, a quarter of the 8 GiB that should hold 190M runs | Locking the rest of the machine's memory, which a node cannot see |

The whole preload of `long` takes 71 s on 16 idle cores, and 100 to 140 s beside another one.

## What went wrong

- I gave each copy its own instance ID. That ID seeds the fingerprints of reference IDs, so late duplicates were refused
  as new sends. The check of the closed runs found it in its first run.
- A node's defaults could take 3.3 GiB in any container. They now shrink below 4 GiB.
- **A restarted node rewrote all its index rows.** RocksDB loads the entry counts of 20 files for each flush and reports 0 for
  the others, so the first deletions looked like a fifth of the family. The compaction of 98M rows took 43 s of CPU and held
  the only compaction thread for 75 s, while level 0 reached 73 files and slowed writes (ack p99.9 356 ms at 5,000 sends/s;
  one run on a busy machine). `RangeCompactor` now reads the missing counts. All figures below have that fix, so that they show
  a node of 0.3.0 that has been running for a while.
- An uncompressed base level seemed to halve the compaction time. It had only moved a cascade out of the measured phase; see below.

## The baseline

Three nodes of two cores on a 32-core AMD EPYC VM, with 60 s of warm-up and 60 s measured. Aged clusters ran two at a time on
disjoint cores and one disk, each base level beside the other. That raises CPU times and latencies, so compare only within
the table. Every condition of an aged cluster held, and no answer was wrong. Figures are for one send, over all replicas.

| `long` at 10,000 sends/s | Not aged | Aged, base level of 64 MiB as in 0.3.0 | Aged, 8 MiB |
|---|---|---|---|
| Live runs; closed runs | 100,000; 30 s of them | 307,000; 50M | The same |
| Server µs | 207, 203, 172 | 506, 494, 437 | 433, 365, 321 |
| Of which compaction | 1, 1, 1 | 208, 237, 200 | 130, 114, 85 |
| Worker µs | 50, 48, 41 | 68, 60, 54 | 68, 62, 55 |
| KB read | 0 | 9.7, 10.6, 9.9 | 5.5, 5.1, 4.3 |
| KB written | See below | 18.3, 18.9, 18.2 | 16.0, 14.8, 14.2 |
| Ack p99, ms | 110, 101, 17 | 387, 55, 181 | 307, 50, 180 |
| Ready after killing all nodes, s | | 5.3, 4.4 | 4.4, 6.5 |

So **ageing added about 290 µs to a send with the storage of 0.3.0**, by the medians, and adds about 160 with the smaller base level. That includes
the memory limit. Compaction alone, which only the retention causes at this size, is 208 and 114.
The clusters that were not aged ran up to three at a time. Without a memory limit, the kernel charged their write-ahead logs
10 KB a send for 2 KB, probably by whole large folios, so their bytes are not comparable.

One run with the memory limit but without closed runs was to separate the two. It stalled for over 10 s and refused 23% of its
sends, beside two clusters that were being loaded and deleted. I did not find the cause.

The other workloads have one aged run each, with the base level of 64 MiB, beside another cluster. Further runs were lost when
one timed out on a host that withheld CPU, and its files filled the disk. Different rates make some columns incomparable.

| Workload | Aged | Not aged |
|---|---|---|
| `webhook` | 5,000/s: 1,123 µs, of which compaction 456 and the compiler 133; ack p99 41 ms | 5,000/s: 540 µs, of which the compiler 49; 18 ms |
| `short`, 12.8M live and 128M closed runs | 7,100 of 10,000/s: 821 µs, of which blocking reads 275, compaction 143 and store writes 106. Retention managed a third of its rate. | 4,000/s: 461 µs; 12 ms |
| `long-plain` | 3,000/s: 1,641 µs, of which compaction 594 and blocking reads 286; 43 KB read; send-to-handler p99 9.9 s | 1,500/s: 1,328 µs; 28 ms |

## Tuning

| Change | Own gain | Decision |
|---|---|---|
| Base level of 8 MiB | 74, 129 and 116 µs in the three pairs; half the bytes read | Kept |
| Base level of 2 MiB | Compaction 28 µs against 29, on one node, once | No gain |
| Base level without compression | Compaction 15 µs against 29 on one node, and 12, 12 against 23, 21 on a busy machine | No gain: in the pair whose logs I read, both had the same cascade, one before the measured phase |

Each family compacts level 0 every 17 to 24 flushes, and the node flushes each second. With 64 MiB, each such compaction rewrote a base level
of 1.6M keys, which took about 0.7 cores of each node whatever the rate. With 8 MiB it takes under 0.1 s.

What remains comes in **cascades**: a level of two to five files moves into the next, in all eight families at about the same time, which takes 15 to 25 s
of CPU. One falls into the first minutes after the preload. So a window of 60 s overstates compaction, which was 49 µs over five minutes.

## Profile

`long` at 10,000 sends/s for five minutes, alone on the machine, with 8 MiB. The other column is the cheapest run that was not aged.

| Threads | µs a send | Not aged | Bytes read | Bytes written |
|---|---|---|---|---|
| Event loop | 123 | 108 | 770 | |
| Compaction | 49 | 1 | 1,180 | 2,720 |
| Store writes | 23 | 24 | 30 | 6,200 |
| Write-ahead log | 19 | 15 | 310 | 2,360 |
| Blocking reads | 14 | 3 | 490 | |
| Index scans | 10 | 3 | 410 | |
| RocksDB's flushes | 5 | 3 | 20 | 1,530 |
| Deciding on reclamation | 5 | Under 1 | | |
| Compiler and collector | 9 | 14 | | |
| All | 258 | 172 | 3,220 | 12,830 |

The disk saw 0.36 reads and 0.37 writes a send, which is 2,400 operations and 41 MiB written each second for a node.
In a profile of one unreplicated node, about 27% of the samples were in the kernel, 10% in RocksDB and 9% in LZ4.

For the redesign:

- **Whole records are half the bytes:** 2.1 KB a send on each replica, where a closed run keeps 485 bytes of it for three days and 68 for thirty.
- **Items are written three times** before they rest: to level 0, to a blob file, and as keys through every level. Flushes and compactions are a third of the bytes.
- **The index family is one unit.** It has two rows for each closed run. Merging all of it takes 43 s at 50M runs and blocks every other
  compaction, and level 0 slows writes after 64 s. That merge is due whenever a fifth of its rows are deletions, which no run here lasted long enough to reach.
- **Scans of the retention index read the disk,** 410 bytes a send, for only 340 purges a second, because each slot has its own block.
- **The write-ahead log reads.** It appends partial pages to recycled segments that have left the page cache, so the kernel must read them
  first, on the path of the acknowledgement. The record log avoids that by writing whole blocks. I inferred this cause from the code, and did not test it.
- The store still grew by 2.5 KB a send on each node, so the cost of cleaning at the garbage limit is not in these figures.

## Preloading a fleet

The preloader copied one store to up to three nodes. For twelve, each node now runs it with the same seed and time, and keeps the slots
of its replicas. Copying images between machines was the alternative; it needs a channel between them, and a machine that holds all runs.

I assumed that templates were deterministic, because the test kit is. A test showed that two executions differed: the step of `journey` records the wall clock,
so replicas would have had different blocks for one run. Templates now use the test kit's clock. Shipments still record the wall clock, in entries that no block holds.
