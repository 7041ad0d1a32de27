# RocksDB tuning

This is the first round. [compaction.md](compaction.md) replaced its levels, block size and cache
settings, after measuring with the flushes of a real node.

## Problem

Every replica reads and rewrites a run record for each send, so the store was expected to be the
largest cost per send.

## Method

`StoreBenchmark DIR 5000000 4000000 50000` (storage tests) loads 5 million records of 200 to 900
bytes, half compressible. Each send then gets a uniformly random record, verifies it, rewrites it and
replaces its timer key, in batches of 4,000. There is no run cache, so this is the worst case. Each
process had two cores of an AMD EPYC VM and its files in tmpfs: the figures are CPU only, without disk
waits or write-back. Variants were edits of `RocksOptions`, run eight at a time while the machine did
other work.

**The figures are noisy.** Compare only within a table. Options that cannot affect gets still gave
15.2 to 17.5 µs a get in one round, and the chosen configuration's total reached 48 to 51 µs in a
round on a busier machine. A row is one run unless it gives a range. Differences under about 4 µs in
the total are not established. No variant reached the offered 50,000 sends/s; they ran at 33,000 to
48,000.

The base: three column families, leveled compaction, LZ4, 4 KiB blocks, 10-bit bloom filters, a
128 MiB memtable, a 256 MiB HyperClockCache that also holds indexes and filters, and sorted batches.

## One change at a time

CPU µs per send. Background is flush and compaction, plus the benchmark's garbage collection.

| Round 1 | Get | Write | Background | Total | Peak disk, GiB |
|---|---|---|---|---|---|
| Base | 18.6 | 6.3 | 23.7 | 48.5 | 3.6 |
| LRU cache | 19.9 | 6.8 | 22.1 | 48.8 | 3.0 |
| Indexes and filters outside the cache | 17.9 | 6.4 | 21.7 | 45.9 | 3.3 |
| Level 0 of 8 files, merged straight into the last level | 20.3 | 6.9 | 16.2 | 43.3 | 4.6 |
| Universal compaction, 60% space amplification | 19.8 | 6.8 | 11.6 | 38.3 | 4.5 |
| Run records in blob files | 16.1 | 6.7 | 12.9 | 35.7 | 5.3 |

| Round 2 | Get | Write | Background | Total | Peak disk, GiB |
|---|---|---|---|---|---|
| Base | 17.5 | 5.8 | 18.7 | 42.0 | 3.6 |
| **Memtable bloom filter** | 12.7 | 5.6 | 18.3 | 36.6 | 3.6 |
| **No bloom filter on the index tables** | 15.6 | 5.5 | 17.6 | 38.7 | 3.1 |
| Gets do not fill the cache | 15.4 | 5.7 | 16.9 | 38.1 | 3.2 |
| `multiGet` of 100 keys | 15.5 | 5.7 | 16.3 | 37.5 | 3.1 |
| 2 KiB blocks | 15.4 | 5.6 | 22.6 | 43.5 | 4.1 |
| One column family | 15.2 | 4.9 | 18.4 | 38.5 | 3.4 |

Rounds 3 and 4 start from the two bold changes plus gets that do not fill the cache.

| Round 3 | Get | Write | Background | Total | Peak disk, GiB |
|---|---|---|---|---|---|
| Starting point | 12.0 | 6.9 | 20.7 | 39.5 | 3.4 |
| Unsorted batches | 10.8 | 8.2 | 20.6 | 39.6 | 3.1 |
| Level 0 uncompressed | 12.1 | 7.1 | 20.9 | 40.0 | 3.5 |
| Index tables uncompressed in 16 KiB blocks, insert hints | 12.7 | 7.6 | 19.4 | 39.7 | 3.4 |
| Indexes outside the cache, no concurrent memtable writes | 11.5 | 7.1 | 17.9 | 36.5 | 3.5 |
| 256 MiB memtable | 11.2 | 8.1 | 16.0 | 35.3 | 3.2 |
| Universal compaction for records | 12.7 | 7.0 | 13.4 | 33.0 | 4.6 |
| Run records in blob files | 14.2 | 6.9 | 11.6 | 32.8 | 5.3 |

| Round 4 | Get | Write | Background | Total | Peak disk, GiB |
|---|---|---|---|---|---|
| 64 MiB memtable | 12.8 | 5.5 | 24.2 | 42.5 | 3.6 |
| 64 MiB, level 0 of 8 files | 14.8 | 6.8 | 21.7 | 43.4 | 3.1 |
| 128 MiB, level 0 of 8 files | 13.4 | 7.9 | 17.8 | 39.2 | 3.2 |
| 256 MiB, level 0 of 8 files | 11.7 | 8.2 | 15.3 | 35.2 | 3.1 |

These runs did not finish within the 178 s limit: memory-mapped reads, compression of the last level
only, unsorted batches in round 1, and all three base runs of the busier round.

## Result

The two bold changes were kept. With 1 million runs at an offered 40,000 sends/s
(`StoreBenchmark DIR 1000000 2400000 40000`), four runs each, side by side:

| | Get | Write | Background | Total |
|---|---|---|---|---|
| Base | 15.4-16.8 | 7.0-7.5 | 7.0-7.9 | 30.3-32.0 |
| Chosen | 12.8-13.1 | 7.9-8.3 | 6.6-7.2 | 27.8-28.1 |

At 40,000 cold sends/s that is 1.1 cores per replica, and with 5 million runs it would be 1.5 to 2.
Options will not remove this: the remaining gains are in avoiding gets and in merging writes before
they reach the store.

## Not taken

- **Universal compaction** (built in a52176b, removed in bb43739) and **blob files for records** save
  about 7 µs at 5 million runs, but peak at 4.6 and 5.3 GiB. An 8 GiB disk must also hold up to 1 GiB
  of log and an incoming snapshot. They are the first thing to try on a larger disk.
- **Gets that do not fill the cache** saved 2.7 µs (14.0-14.7 against 16.8-17.6, side by side). The
  expected risk, not tested: the flag also covers index blocks, so an evicted index would be read
  again on every get. Keeping indexes outside the cache avoids that, but lets memory grow with the
  number of runs.
- **A larger memtable** saves about 4 µs per doubling. Replication flushes after 64 MiB of log to
  bound the replay at restart, so that interval is the real limit.
- **`multiGet`** gained nothing measurable, and RocksJava's `multiGetAsList` returns null for a read
  that failed (`jni_multiget_helpers.cc`). A damaged block would have looked like an unknown run.
- **Blob files for PAYLOADS.** Writing 3 GiB cost 60 instead of 78 µs a put at 8 KiB, and 19 instead
  of 17 µs at 1 KiB; gets cost 37 instead of 35, and 38 instead of 29. That is too little to accept
  the slower reclamation of deleted payloads.

## Timer scans

A seek into one slot cost 12 to 53 µs from a recent deadline and 18 to 103 µs from the start of the
slot, across all variants. Compaction keeps up with evenly spread tombstones, so no option was
changed for them.

## Not measured

Scans right after a mass deletion, reads that miss the page cache, other memtable types, Zstandard,
and the effect of the two background threads on the event loop's latency. Their priority is unchanged,
because a starved compaction ends in a write stall.
