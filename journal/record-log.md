# The record log

## Problem

A `short` send cost 125 to 150 µs over three nodes, against a target of 60. With 5M runs at 40,000
sends/s (ea95f00), RocksDB took 85 of them: reads 38, compaction 22, writes 15 and flushes 10. That run
refused 9% of its sends, at an ack p99 of 573 ms. A `long` send cost 219 µs, of which RocksDB had 117:
compaction 47, reads 33, flushes 23 and writes 14. Purges, which I had suspected, had under 2.

All figures are single runs on AMD EPYC VMs that share their hosts. The same build varied by 25% within
a run, with the neighbours' load. A cache miss costs 200 to 300 ns there, which shaped the index.

## Decision

The record log is the only store (3d5d7fe). RocksDB keeps what needs order or exceeds the index.

| Losing design | Last commit | Removed |
|---|---|---|
| RocksDB alone: leveled, with patches | 065585d | 1d7c8ba (its options), 70df7dd (patches) |
| RocksDB alone: blob files | 1d7c8ba | 3d5d7fe (the switch) |
| A log of open runs only, under SHA-256 fingerprints | ea95f00 | 1cdf382 |

The log costs more disk: 1.3 times RocksDB's for `long`, and twice for `short`, whose small records
compress better together than alone. It also takes up to 1 GiB of memory, and a restart loads the index.

## The first log, and its latency episodes

The first log saved only 9 to 19%. A short run still cost RocksDB a lookup at its start, eight timer,
listing and retention keys, its closed record, and a read and a deletion at its purge.

Two of its runs had 20 s of ack p99 above 300 ms, with more collector time and half the disk writes. I
had guessed slow syncs. A probe that appended and synced beside the nodes saw one sync over 80 ms in a
run with such episodes, so that was at most a part. The cause was **a saturated store thread**. It runs
at a low priority, and needed 25 to 45% of a core at 30,000 sends/s, besides its waits for syncs. When
the JIT compiler, a compaction or a neighbour took the second core, it waited another 25 to 43% of the
time. Checkpoints were then late, dirty runs survived collections, and application paused. A neighbour
that wrote 3 GB at 300 MB/s reproduced it: 8 of 10 seconds had a p99 of 76 to 737 ms. With the present
log, the same neighbour caused 2 s of 700 ms near its end, and the next second had 42.

## Design

| Question | Choice | Rejected |
|---|---|---|
| Timer, listing and retention keys | The store packs them into the run's index entry, 8 bytes each, and sorts a slot when it is scanned. The engine, checkpoints and snapshots still see ordered tables | Attributes in the mutation, which every store would have to turn into keys |
| Collisions | The index holds whole keys | Fingerprints save about 10 bytes a run, but a scan would read each record for its run ID |
| Deletions | Lists and bitmaps of obsolete records, in RocksDB's batch | Tombstones force cleaning and recovery into the order of the log |
| Patches | None. The leader compresses a whole record once | A follower must read to apply one, or the leader must read a chain |
| Closed runs | In the log up to a quarter of the index, then in RocksDB | Moving them whenever their segment is cleaned (1cdf382 to 3f168b4). By calculation, slightly too little garbage would then move every closed run just before its purge |
| Blocks and pages | In the log while the index is under half full, then in blob files | Pointers in RocksDB to values in the log. I calculated the cost of blob files for their lookups during cleaning |
| RocksDB flushes whenever it likes | Sync the log before each batch, and start the writeback every 256 KiB | A sync in a flush listener cannot fail the flush, and the simulator would not run it |
| New segments | Overwrite released files | New files. Faults on fresh pages of the page cache were a third of a write |
| A start's lookup in RocksDB | Filters in the cache on the leader; none on followers, since a new LISTING row proves a new run | A deletion for every start |
| Blob files | From level 1, and collected only above 30% garbage | RocksDB's own collection copies the oldest quarter in every compaction |

## Each change

µs a `short` send over three nodes, with 2M to 5M runs and purges, unless a row says otherwise.

| Change | Before | After |
|---|---|---|
| Closed runs and index rows in the log, reads by `preadv2` (1cdf382) | 130 to 146 | 88 to 93 |
| Record compression (70df7dd), side by side on `long` | 16.7 KB written a send | 14.8 KB, for 4 µs |
| The same on `short` | | A quarter fewer bytes, for 2 µs |
| Blocks in the log in place of blob files (70df7dd), `long`: flushes and compactions | 22 | 1 to 4; the store thread takes about 5 more |
| Loads of 32 index entries overlap (1d7c8ba), and a table has an address in place of a buffer (740700d) | About 11 in the index | About 9 |
| Huge pages for the index (3f168b4) | 9 in the index | 6 |
| No lookup in RocksDB for a new run (521603a), with 5M closed runs there | 48% of the store's writer | None |
| Loading 6.2M entries: presized tables, and buffers by group of shards (a64743b) | 5.5 to 7.5 s | 2.9 to 3.3 s |
| Loading 7.1M entries on two threads (3f168b4) | 4.2 to 5.0 s | 3.1 to 3.4 s |

Huge pages first seemed to gain nothing: glibc grows a thread's arena in steps too small to get any,
unless `top_pad` is raised. Presizing the tables alone barely shortened the loading, because its time
was cache misses. LZ4 turned `long` records of 4,020 bytes into 2,382 in 10 µs; an acceleration of 8 took
4 µs and left 2,997, and was not adopted.

## Against RocksDB

Three VMs of two cores, a retention of two minutes, and a warm-up of 130 s. "Cached" is the next 80 s.
"Capped" is 120 s with 3,000 operations and 125 MiB a second, and with all memory but the given page cache
locked. Store CPU is that of all threads for reads, scans, writes, flushes and compactions, without the
write-ahead log; it omits about 5 µs of cached reads on the log's loop. Disk figures are per node. The
log's builds also had later changes outside the store. No run had a wrong answer.

| Workload, sends/s, page cache | Store | GB | Store µs: cached, capped | Ack p99, ms: cached, capped | Capped: reads/s, MiB/s read, written |
|---|---|---|---|---|---|
| `long`, 120,000 runs, 10,000, 1.5 GiB | Leveled | 5.1 | 110, 135 | 39, 62 | 360, 38, 65 |
| | Blob files | 5.7 | 152, 147 | 59, 87 | 410, 33, 73 |
| | **Log** | 6.7 | 36, 42 | 31, 29 | 480, 7, 35 |
| `long-plain`, 60,000 runs, 2,000, 0.7 GiB | Leveled | 1.8 | 287, 308 | 14, 59 | 840, 20, 27 |
| | **Log** | 2.8 | 118, 161 | 40*, 38 | 1,240, 9, 17 |
| `short`, 5M runs, 5,000, 0.9 GiB | Leveled | 2.6 | 187, 177 | 77*, 328* | 1,500, 15, 14 |
| | **Log** | 5.6 | 36, 47 | 20, 21 | 1,520, 10, 15 |
| `webhook`, 60,000 runs, 6,000, 1 GiB | Leveled | 3.7 | 90, 94 | 73, 76 | 500, 11, 32 |
| | **Log** | 4.1 | 51, 59 | 132*, 119* | 560, 13, 30 |
| | **Log**, repeated | 4.1 | 47, 58 | 140*, 66* | 610, 13, 31 |

\* One node lost 20 to 44% of its CPU to steal, which also inflates the row's CPU figures.

The leveled run of `short` refused 277 sends. The cap began about 20 s late in both RocksDB runs of
`long`, and 35 s late in the log's first run of `webhook`. Blob files were run only on `long`. The log's
p99 on `webhook` was worse in three of four periods. Each had steal, but I did not show that it was the cause.

Three runs of `long` had the cap throughout, at 10,000 sends/s for 300 s, and refused nothing. The runs'
heads mostly fitted in the page cache, as the reads show. The last had an index of 24 MiB, so its blocks
went to blob files, which raised the store's CPU from 42 to 67 µs. Its size had not levelled off.

| Build | Runs | GB | Page cache, GiB | Ack p99, ms | Total µs | Reads/s | MiB/s written |
|---|---|---|---|---|---|---|---|
| 70df7dd | 200,000 | 10 | 1.5 | 23 | 148 | 410 | 39 |
| After 3f168b4 | 120,000 | 6 | 1.5 | 35 | 181 | 480 | 36 |
| After 3f168b4 | 120,000 | 5 | 0.5 | 36 | 211 | 1,630 | 39 |

## Twelve machines with capped disks

`long` sustained 40,000 sends/s twice. **`webhook` missed the ack p99 of 50 ms at that rate**, and sustained 30,000.

Each column is a new cluster of twelve VMs with two cores (64806c4, with AOT caches), at a retention of two
minutes. After ageing, the disks were capped at 3,000 operations and 125 MiB a second, and a process locked
all memory but 1.4 GiB of page cache. Under that cap, `dd` reached 3,060 reads or 132 MiB a second. `long` had
three more VMs of eight cores, each with a generator and two workers. `webhook` had five, each with a
generator, a worker and a `mailrun gateway`. It used TLS throughout, but HTTPS went over loopback.

```sh
mailrun bench --workload WORKLOAD --runs RUNS --rate RATE --warmup 150s --duration 300s \
  --run-retention 2m --shards COUNT --shard INDEX --start-at TIME --addresses ...
```

| | `long` | `long`, repeated | `webhook` | `webhook` |
|---|---|---|---|---|
| Sends/s | 40,000 | 40,000 | 40,000 | 30,000 |
| Live runs | 480,000 | 480,000 | 340,000 | 370,000 |
| Store of a node, GiB: start, end | 6.0, 6.0 | 6.0, 6.0 | 5.8, 5.8 | 5.8, 5.9 |
| Ack p50, p99, p99.9, ms | 14, 49, 255 | 14, 37, 65 | 18, **54**, 128 | 16, 43, 95 |
| Ack p99 of the worst minute, ms | 91 | 47 | 68 | 51 |
| Send-to-handler p99, ms | 46 | 32 | 70 | 54 |
| Sampled handler backlog: first, last | 5, 7 | 11, 3 | 15, 22 | 6, 17 |
| Refused, skipped or unknown | 0 | 0 | 0 | 0 |
| Nodes, from `/proc`: cores, µs a send | 6.8, 169 | 6.6, 165 | 8.0, 200 | 6.8, 226 |
| Gateways: cores | | | 2.2 | 1.8 |
| Workers: cores | 1.9 | 1.8 | 2.1 | 1.7 |
| Reads/s and writes/s of a node | 560, 1,460 | 560, 1,460 | 480, 1,390 | 420, 1,400 |
| MiB/s read and written by a node | 15, 40 | 15, 40 | 16, 42 | 10, 31 |
| Steal, %: mean of nodes, worst node, worst generator | 5, 17, 21 | 3, 8, 22 | 5, 16, 10 | 5, 12, 13 |
| Runs checked; none was wrong or unchecked | 785,998 | 786,053 | 646,129 | 599,144 |

As on three machines, the runs' heads mostly fitted in the page cache. In `long`, a worker's clock was at times
at least 14 ms behind, which distorts the send-to-handler times.

No resource was saturated on average in `webhook` at 40,000/s. The nodes' VMs were a third idle. A node's loop took
0.42 of a core, its store thread 0.13 and its write-ahead log 0.07, and a gateway took 0.44. The busiest 5 s of any disk
had 2,500 operations, and a read took 0.1 ms. In a profile of one node during the warm-up, context switches and
interrupts led, followed by LZ4 with 4%.

The tail followed steal. The median p99 of a second was 37 ms while no VM lost 15% over 5 s, 42 ms while one lost
15 to 30%, and 58 ms above that. The worst 5 s of the first `long` run had 61% and 42% of steal on two nodes.
That is a correlation only: I had no machines without steal.

## Size

`StoreBenchmark DIRECTORY 5000000 100000000 120` writes 100M closed runs behind 5M open ones, with a heap
of 1 GiB (521603a). They took 23 GB of disk. I stopped it before its final check of the open runs.

| Closed runs | 0 | 10M | 30M | 100M |
|---|---|---|---|---|
| Anonymous resident memory, GB | 0.94 | 1.93 | 2.17 | 2.19 |

After their purge, the store fell to 3.6 GB without further writes. In a cluster, it fell from 10,192 to
84 MiB after the last `long` run was purged, without traffic. After 3f168b4, it fell from 6 GB to 88 MiB.

`short` at 50,000 to 60,000 sends/s levels off at 10 GB a node, for 6.2 GB of live records.

## What remains

At 3f168b4, with 5M runs and 50,000 sends/s on a busy machine, a `short` send cost 67 to 80 µs. Storage had
31 of them, against a goal of 25: the store thread 16, reads 9, the write-ahead log 4, scans 1 and
RocksDB 1. The ack p99 of a second was 20 to 60 ms, but 165 to 360 ms when purges began, with refusals.

- Cache misses bound both large items. A write probes the index twice, and a cached `preadv2` takes
  3.5 µs. A purge still reads its run. I did not try mapped segments.
- **A long retention costs more.** Closed runs beyond the index go to RocksDB, which added 20 to 25 µs
  of compaction at 40,000 sends/s. That was still growing by 2 µs a million closed runs, since each
  compaction of level 0 rewrites the base level's keys. I calculate a peak near 70 µs at 28M. Keeping values
  up to 2,048 bytes out of blob files, in place of 512, doubled the cost and wrote 115 MiB/s against 80.
- A restart needs 3 s to load 7M entries.
- After an election, scans take a quarter of a core for 2 to 3 s.
- A snapshot or a backup keeps cleaned segments on disk until it ends.

## Checks

- `RecordLogStoreTest` crashes the store 1,500 times at random disk operations, and compares snapshots,
  seeks and scans with an ordered store during cleaning and eviction.
- Two independent readings found no loss or wrong answer. They found that a snapshot brought closed runs
  into the index as open ones, and that a decimal comma disabled blob collection (2eb7022). The
  simulator now checks the rules for index rows on which the store relies (bf23bac).
- Twice (521603a, 3f168b4), three VMs were upgraded from format 1 under `mailrun verify record` and a
  benchmark, and then all lost power four times. The first loss came 40 s after the switch to version 2
  in one run, and 20 s after it, during the migration, in the other. Two nodes had indexes of 24 and
  64 MiB, so that they evicted. `verify check` passed, without time limits, and each benchmark found no
  wrong answer in about 600,000 runs. The store needs no sweep: a record moves at its next write.
