# Compaction at five million runs a node

Open runs have since moved to the [record log](record-log.md), which also changed these options.

## Problem

On twelve nodes, compaction took 30 to 65% of a core, more than the event loop. On three nodes it
coincided with the worst seconds of acknowledgement latency. [rocksdb-tuning.md](rocksdb-tuning.md)
had measured half that cost, because its benchmark flushed only full memtables. A node also flushes
every 4 s, so level 0 was compacted after about 200 MB, and each byte was written seven times. A
profile of the compaction thread was flat: LZ4 was 17%, and nothing else reached 5%. The cost could
fall only with fewer bytes, fewer keys and fewer passes.

The disk has 8 GiB. Five million live shipments and ten minutes of closed ones take 4.5 GiB, so a
compaction must not need much temporary space. A node refuses sends below 768 MiB of free space, and
any compaction has to fit in that margin.

## Method

The engine wrote its batches for 1.25 million shipments and 1.9 million sends to a trace, which a
throwaway program replayed into RocksDB with different options. Flush, file and level sizes were a
quarter of a node's, so this models 5 million runs and 15 minutes; disk sizes are multiplied by 4.
Payloads were 256 random bytes, and no run was purged. The replay made a third of the reads, as one
replica does, and waited for compactions after each flush. Files were in tmpfs.

Figures are CPU µs and bytes per send and replica, one run each, on 16 AMD EPYC vCPUs at a load of 20
to 90. CPU varies by about 10%. The bytes depend on where the run ends between two large compactions,
by up to a quarter for the rows with 32 files.

## Options

With whole records. Rows marked T also leave out the timer moves ([storage-layout.md](storage-layout.md)).

| Variant | Read | Write | Flush | Compaction | Bytes to disk | Peak MiB |
|---|---|---|---|---|---|---|
| Before: level 0 of 8 files, ratio 10 | 8.1 | 5.5 | 5.2 | 46.0 | 6,712 | 6,387 |
| 16 files, ratio 4, 8 KiB blocks | 9.2 | 5.3 | 5.0 | 32.1 | 4,512 | 6,763 |
| T, 16 files, ratio 4, 16 KiB blocks, LZ4 acceleration 8 | 12.7 | 5.0 | 4.2 | 24.7 | 4,614 | 8,094 |
| Universal | 8.2 | 5.5 | 5.1 | 26.3 | 3,793 | 9,954 |
| T, universal with incremental compactions | 9.3 | 4.7 | 5.0 | 29.2 | 3,962 | 7,784 |
| Records in blob files | 7.3 | 5.3 | 7.4 | 15.4 | 1,739 | 9,826 |
| T, closed records in their own family | 8.3 | 4.8 | 5.0 | 36.5 | 5,335 | 6,152 |
| T, closed records in blob files, 16 files, ratio 4 | 10.8 | 5.0 | 5.4 | 23.5 | 3,422 | 7,735 |

Everything that was cheap needed too much disk. That led to [patches](run-record.md), which halve the
input and leave almost no garbage:

| Variant | Read | Write | Flush | Compaction | Bytes to disk | Peak MiB |
|---|---|---|---|---|---|---|
| Patches alone | 8.4 | 4.7 | 4.3 | 33.8 | 4,463 | 6,220 |
| T, 16 files, ratio 4 | 7.2 | 3.9 | 3.9 | 24.2 | 3,351 | 6,453 |
| T, 32 files, ratio 5, 8 KiB blocks | 8.6 | 3.7 | 3.4 | 16.7 | 2,505 | 6,605 |
| T, universal with incremental compactions | 9.5 | 3.8 | 3.8 | 19.8 | 2,125 | 6,465 |
| T, 4 families, universal, 60% overhead | 6.8 | 3.9 | 3.9 | 13.9 | 2,186 | 6,075 |
| T, 8 families, universal, 100% overhead | 8.5 | 4.1 | 3.9 | 10.3 | 1,590 | 5,779 |
| 8 families, 32 files, ratio 5, 8 KiB blocks | 11.1 | 4.8 | 4.6 | 16.9 | 2,139 | 5,754 |
| **T, the same** | 10.1 | 3.8 | 4.0 | 15.1 | 2,091 | 5,762 |
| T, the same with 20 files | 8.9 | 4.0 | 4.1 | 22.2 | 3,104 | 5,743 |
| T, the same with LZ4 acceleration 3 | 10.1 | 4.0 | 4.0 | 16.0 | 2,289 | 6,057 |

## Decision

Eight leveled column families by slot, each with a level 0 of 29 to 36 files (`c6631aa`).

- **Why eight.** One family with 32 files is as cheap, but merging level 0 into the next level then
  needs up to 1.5 GB at once. With eight, a compaction of level 0 is at most about 500 MB at any store
  size. In a run of three nodes each took about 1 s, and the different triggers put them one flush apart.
- **Why not universal,** which measured 1 to 5 µs less. Its figures come from a growing store. Once
  purges balance starts, an overhead of 100% doubles the data, and at 50% I calculate about the write
  amplification of the leveled tree. It also frees purged runs only after as many new bytes arrive, and
  its largest compaction grows with the store. The incremental mode falls back to a full compaction
  whenever its fan-out is too high (`compaction_picker_universal.cc`), which would fill the disk.
- **Indexes and filters are outside the block cache,** and reads of records do not fill it. That saved
  1 to 2 µs in the read column. Memory outside the heap now grows with the store, by a calculated
  0.5 to 1%.
- **The index family** keeps universal compaction, now with 12 sorted runs, 8 KiB blocks and merges of
  at least 4. Similar settings saved 0.4 to 1.1 µs. In the replay it took 7 µs of CPU a send before, and
  about 5 with the timer change. Whether universal compaction had made the tail worse between `0e65ab3`
  and `5fb798d` was not timed. With the event loop's priority fixed, the p99 is under 30 ms in most
  seconds while this family compacts (see Write-back).

## Result

`RunRecordBenchmark DIR RUNS SENDS PAYLOAD_BYTES COMPRESSIBLE_PERCENT` (storage tests) drives the real
engine and store at full size. Each pair ran side by side, once, in tmpfs on the same busy machine,
with compaction at normal priority. Before is `8770083`. After is `167863f` in the first pair and
`0c05853` in the others. Reads are all of the leader's, and the other columns are per replica.

| Live runs, sends, payload | | Read | Write | Flush | Compaction | Keys | Bytes to disk | Peak MiB |
|---|---|---|---|---|---|---|---|---|
| 5M, 5.1M, 256 random bytes | Before | 31.2 | 11.1 | 5.6 | 47.3 | 4.67 | 6,451 | 5,183 |
| | After | 38.4 | 8.1 | 4.2 | 16.4 | 3.62 | 1,969 | 4,797 |
| 5M, 5.1M, 256 bytes, 60% compressible | Before | 25.5 | 9.2 | 4.5 | 39.8 | 4.67 | 4,842 | 4,306 |
| | After | 31.2 | 7.3 | 3.5 | 14.4 | 3.62 | 1,803 | 3,513 |
| 1.5M, 1.5M, 1,536 bytes, 60% compressible | Before | 21.1 | 11.7 | 6.6 | 36.5 | 5.66 | 7,443 | 4,057 |
| | After | 30.2 | 8.3 | 5.7 | 15.5 | 3.33 | 3,884 | 3,794 |
| 600,000, 4M, 256 random bytes | Before | 21.9 | 9.8 | 4.7 | 23.4 | 4.66 | 3,914 | 2,533 |
| | After | 27.4 | 6.8 | 3.5 | 9.5 | 3.33 | 1,726 | 2,257 |

For one read and three replicas, the store's CPU per send falls from 223 to 124 µs at 5 million runs,
and from 136 to 87 µs at 600,000. Three million idle runs take 92 bytes each. The read column leaves out
the reads of separate payloads, about 23 µs, which only the earlier 1,536-byte row needs.

**Reads cost about a quarter more.** Each consults the filters of all level 0 files, and a patch adds a
block. On the twelve VMs they now cost more than compaction. With 18 files and cold processor caches,
`multiGet` saved 6% at 6 keys a batch and 20% at 20, so it is still not used. Huge pages for `malloc`
saved 10 to 16% in one pair of runs.

**A short benchmark now hides compaction.** A new node first compacts its runs after about 100 s.

## Write-back

Three nodes on one ext4 disk of an idle machine took 35,000 sends/s for 34 s, with level 0 cut to 8 to
15 files so that they compacted throughout. Another process wrote and synced 16 KiB every 5 ms. The
variants alternated, two runs each.

| Variant | fsync p99, ms | Ack p99 of the median and the worst second, ms |
|---|---|---|
| `bytes_per_sync` of 1 MiB | 1.3; 1.6 | 23, 55; 23, 33 |
| **256 KiB, strict** (`233737e`) | 1.0; 1.1 | 21, 49; 20, 29 |
| Direct I/O for flushes and compactions | 1.6; 1.9 | 61, 280; 67, 368 |

I had expected dirty pages to explain the tail, but an fsync never took over 6 ms. Background threads
delayed the event loop through the CPU ([tail-latency.md](tail-latency.md)). With direct I/O, new
files are not in the page cache, so reads wait for the disk. A slow disk was not measured.

On the twelve VMs, seconds with a compaction still have the worst tail, because the host takes more CPU
time away from a VM whose two cores are both busy ([fleet-load.md](fleet-load.md)).

## What went wrong

- The larger level 0 stopped dropped replicas from freeing their space. After deleting a quarter of the
  slots, an idle store of 868 MiB stayed at 868, and one of 2,316 MiB fell only to 2,027. A family
  without other slots would never have compacted again. The store now compacts such ranges itself
  (`4950be7`): 652 and 1,737 MiB within 8 s.
- I expected closed runs in their own family to help, because they are most of the bytes and are never
  rewritten. Moving a record writes all of it again, and the family still needs merges.
- Insert hints, serial memtable writes and an index restart interval of 8 changed nothing measurable.
  Memory-mapped reads saved about 1 µs in one run, but turn an I/O error into a
  signal.
- Encoding checkpoint rows without protobuf objects (`605d80d`) removed work that was 15% of the store
  thread's profile. Its gain was not measured alone.

Not built: other memtable types, which sort or copy the whole table for each iterator, and ingesting
checkpoints as files, which would add 30 files a second to level 0.

## Roofline

One million sorted-batch inserts of 710-byte values, half compressible, then one merge and random gets
on the merged files, in a bare program. Three runs gave 2.4 to 3.1 µs for an insert, 1.5 to 1.7 for its
flush, 1.3 to 1.9 for a merge, and 5.8 to 8.2 for a get. An index key costs 2.7 µs in all, from the two
8-family rows above. A send with its third of a start writes 1.33 records and 2 index keys.

| | Read | Each replica | Three replicas and one read | Measured |
|---|---|---|---|---|
| One merge | 8 | 1.33 × (2.7 + 1.5 + 1.5) + 2 × 2.7 = 13 | **47** | 51 to 57, the store's threads in the four buffered write-back runs |
| Three merges, as at 5 million runs | 8 | 19 | **65** | 124, on a busy machine |
