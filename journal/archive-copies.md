# Snapshots copy the archive's files

## Problem

Closed runs are about nine tenths of a node's data. A snapshot read them through a cursor that merged all files, and sent them as rows. The follower
logged those in RocksDB, staged them, compressed them into files of 2 MiB, and merged these two or three times. The result was sorted by slot and not by closing
time, so no file expired as a whole. Any interruption deleted all of it, and a limit of 48 MiB/s applied.

## Options

Only the chosen ones were built.

| Question | Option | Assessment |
|---|---|---|
| What is copied | Whole files | A file has rows of all partitions of its node, so a move would copy twelve times too much |
| | **The blocks that overlap the partition's slots** | One contiguous range for each table. The blocks at its ends have foreign rows, which the file's set of deleted slots hides |
| When files join the store | Before the mutable rows | A restart deletes partial slots, so a resumable state would need a new kind of replica record, which 0.3.0 would misread |
| | **With the last chunk, as the oldest files** | Until then they are outside the store, and the recovery of replicas is unchanged |
| What identifies a copy | **The source file's random ID, and the slots** | Files never change, so a copy is valid in any term, at any index and after any recovery. Nothing has to be proved about the log |
| | A log index for each file | It would let another leader send only its newer files. But each file would need an index for each partition, dropped rows would need tracking, and forced recoveries reuse indexes |
| | Digests of rows | Both sides would read everything, which takes as long as the copy |
| The filter of a copy | Copy the source's | It covers all partitions, so the follower would hold twelve times the memory |
| | **Decode each block on arrival** | No format change, and it checks the order of keys. It costs CPU for each row, so tiny runs copy more slowly |

The archive is copied from one view, and all its later changes are sent as they happen. The follower writes them like any checkpoint, and puts the files below them.
That needed one change of merging: the oldest file used to drop its tombstones, and an older file can now arrive later. Tombstones now stay until they expire.

A follower gets a file for each partition and period, not one for each period. Merging neighbours would rewrite everything and mix periods, so a share that is large
within its partition never merges. A node with twelve partitions can then have 300 files of runs and 2,300 of histories, until they expire. So a lookup tests the slot before the filter, and
files of histories hold no descriptor. The cost of that many files for listings was not measured.

File work has two threads of its own, at a low priority. The scanner, which read snapshots before, also reads due timeouts, and an fsync on the store writer would delay checkpoints.

## What failed

- **The receiver's rate limit starved transfers.** It counted the chunks of an urgent sender, which ignores the limit. Afterwards it asked for the whole debt as one pause, and
  three tests of `RefillTest` never finished. A chunk that arrives early is now not counted.
- **The first real cluster stopped a node.** The controller's slot lies after those of runs, and the export built an empty range for it. The tests of replication have no controller.

## Results

Three nodes, a worker and the generator shared three cores of a machine with a load of 60 to 100. The nodes had no AOT cache and no memory limit, and the
senders' files began in the page cache. Each held 500,000 closed `long` runs and 2,000 live ones, which are 2.2 GB in twelve partitions.

```sh
PRELOAD=1 REFILL_AFTER=15 scripts/bench-local --workload long --runs 2000 --closed-runs 500000 \
  --full-size-closed-runs --rate 200 --preload-time 30s --warmup 5s --duration 45s
```

| Design | Cores of each node | From start to ready | MB/s | Ack p99 of the whole run | Seconds of the refill with a p99 over 50 ms |
|---|---|---|---|---|---|
| Rows | One | 58 s | 37 | 111 ms | 5 of 57 |
| Rows | All three | 57 s | 38 | 80 ms | 7 of 57 |
| Blocks | One | 37 s; 39 s | 60; 55 | 56 ms; 40 ms | 3 of 31; 5 of 36 |
| Blocks | All three | 33 s | 65 | 37 ms | 4 of 33 |

The runs lasted 70 s for rows, and 40 or 45 s for blocks. Every answer was right. The gains of the blocks, the higher limit and the new threads were not measured separately.

Four partitions arrive at a time. With blocks, the first four took 15 to 20 s, while the new JVM compiled and warmed up. The next four took 8 to 9 s, which
is 80 to 90 MB/s; as rows they took 15 s or more. **So 100 MB/s with a p99 within 50 ms is not shown.** That needs nodes with cores of their own, cold disks and a real load.

The default preloaded runs take 56 bytes each. Ten million of them took 35 s, or 15 MB/s, in one run. I did not separate the decoding of their blocks from the two fsyncs for each of about 1,800 small shares.

In a real cluster, a node of this version was refilled by senders of 0.3.0, and a node of 0.3.0 by senders of this version, without a wrong answer.
A build that drops the oldest file's tombstones, merges large shares, ignores the copies and has no limit at the receiver fails ten of the new tests.

## What remains

- Another leader has other files, so it copies everything again. That is limited to the four partitions in progress, and the first leader's files are kept in case it returns.
- The mutable rows are copied again after an interruption. Continuing them would need all changes since, which is a log.
- The share in progress is copied again. It is at most about a twelfth of a partition's runs.
- A crash in the moment between adding the files and the flush that installs the replica loses them.
- A transfer has one chunk of 1 MiB in flight, so a round trip of 60 ms limits it to about 6 MB/s.
