# Appending to a run, and touching a payload once

## Problem

A `long` send cost the servers 104 to 130 µs over three replicas, against a roofline of 30. A profile gave 41% of that to
the run's record: reading, decoding, sealing, compressing and storing it again for each event. Each replica wrote 2.9 KB, and a
send allocated 83 KB. A prototype whose log was its store took 15 µs. The targets were 50 µs for `long`, 40 for `short`, 1 KB a
replica, 10 KB of allocation, no read for a recently active run, and no more bytes for a send to a backlog.

## Result

**Only the target for backlogs is met.** The appending layout lost, so the record is still rewritten.

| | Before (dad913c0) | After |
|---|---|---|
| `long` under a memory limit, µs a send | 340; 312 | 299; 276 |
| `long` without one | 237 | 225; 196 |
| `short` | 102 | 101 |
| Allocation of a `long` send, KB | 80 | 54 |
| Disk reads for 1,000 `long` sends, under the limit; the gain is the write-ahead log's | 240; 229 | 40; 32 |
| KB of records that a replica writes for a `long` send | 2.0 | 2.0 |
| KB of rows for a send to a backlog of 64 to 10,000 | 19.2 | 2.6 to 2.9; one that is read takes 4.0 |

**These µs are not comparable with the targets.** Three nodes, a worker and the generator shared five cores of an Intel Xeon VM whose
other cores were building, at 6,000 or 7,000 sends/s (`short`: 12,000). At that rate the turns' system calls are over a third of the
total. Each figure is one run of 15 or 20 s under async-profiler, without the compiler threads, and equal builds differed by 13%.
The gain of about 12% on `long` would give about 92 to 115 µs at the earlier rates, which I did not measure. No run had a wrong answer.

```sh
NODE_MEMORY=1100M PRELOAD=1 scripts/bench-local --workload long --runs 35000 --closed-runs 0 \
  --rate 6000 --warmup 50s --duration 20s
```

That is a scaled-down part of an aged cluster: the store exceeds the memory, and items exceed the record log's index and go to RocksDB,
as they do with millions of runs. It has no closed runs, so no figure here is from a fully aged cluster.

## Three layouts

| Layout | Record | Items | Commits |
|---|---|---|---|
| **Present** | A head, up to 16 event stubs, the last payloads, and the open group | A group for five events, a page for 16 | Kept |
| Appending | A head under 1 KB, with up to 8 stubs | One for each event with its step and state, compressed once | d114fe1f, removed by 2cdcaf5d |
| The Raft log as the store | A head with log positions | None | Not built |

The measured build chose the appending rule by a switch, which could also apply it to plain loops. The commit has it for loops with state.

| Under the limit | Present | Appending |
|---|---|---|
| `long`: µs; of which RocksDB | 299; 19 and 276; 16 | 366; 89 and 315; 70 |
| Ack p99, ms | 17; 13 | 74; 98 |
| KB a send and replica: record log; RocksDB | 2.0; 0.9 | 0.8; 2.1 |
| Stores of three nodes, GiB | 6.1 | 7.5 |
| `webhook`, 3,000/s: µs; of which RocksDB | 668; 25 and 613; 25 | 623; 74 and 587; 65 |
| Ack p99, ms | 54; 36 | 97; 578 |
| `long-plain`, 2,000/s: µs; reads a send | 929; 1.3 | 1,389; 3.7 |
| `long` without a limit: µs; of which the store thread | 225; 25 and 196; 23 | 252; 37 |

`short` was not run with it: a shipment has no loop, so its rows are the same. The `webhook` totals favour appending, but in both
of its runs the compiler took over 400 µs a send, and the slowed nodes batched more, so I went by RocksDB's share and the latency.

**I expected bytes to be the cost, and rows are.** The smaller record saved 5 µs of compression and 2 of coding. But each event became a
row on three replicas, with an index entry while those last, and a key through every level of RocksDB afterwards. Rewriting the
tail with the head is what gathers five events into one row without a read. An appending layout must read them back to gather them, which
doubles the reads of a run whose events are hours apart.

The log as the store avoids the rows, but not that read: a plain loop, cleaning and the archive all need a run's events together. Splits, snapshots
and backups would also need positions that mean the same on every replica. It is the only layout that could reach 1 KB, since the log alone takes 0.5.

Two variants of the present layout changed less than the noise, and were not kept:

| Variant, one run each without a limit | Saves | Costs |
|---|---|---|
| Payloads stay plain until their group is full, and are sealed once | 2.4 µs of sealing | 1.4 µs for compressing and encoding a larger record |
| Each commit compresses its iteration once; neither the group nor the record is compressed again | 5.3 µs of compression | 3 µs in the store, 3 in peer frames, and 30% more disk |

## Each change

µs a `long` send, from the profiles of the two pairs under the limit. The rows are disjoint parts of a profile, so each is that change's own gain.

| Change | Commit | Before | After |
|---|---|---|---|
| A run stays decoded from a send to its commit: decoding and encoding | 28a078cc | 21.1; 20.2 | 10.5; 10.0 |
| A command is parsed once: second parse, and encoding the entry | faf8e7e1 | 12.4; 11.0 | 6.8; 6.6 |
| Both of those: the state machine, which now reads objects that have waited | | 11.6; 10.2 | 12.6; 11.8 |
| Digests and LZ4 read a payload in place: sealing | b45190cd | 13.2; 12.5 | 13.0; 11.8 |
| Peer messages are serialized with their frame | d95b7cf7 | 19.3; 17.7 | 16.8; 16.4 |
| Followers store a checkpoint from its frame, through a direct buffer: row codec and store thread | 6fb026e6 | 28.0; 26.3 | 23.7; 21.5 |
| Sizes of partitions are counted by slot: scan threads | c2a2cbb6 | 7.0; 6.9 | 2.9; 2.5 |
| The write-ahead log writes whole blocks: its thread | fa62c39d | 57; 51 | 52; 49 |
| The same: bytes that it reads a send | | 803; 797 | 0; 0 |

The kernel charged the log's thread 4.2 and 6.0 KB
a send with whole blocks, against 3.6. The same blocks are written, so I take that for its accounting by folios, but did not confirm it on an idle disk.

[An earlier entry](event-loop-cpu.md) found that parsing again beats keeping objects. That still holds for the commands of `short`: with and without
the second parse, the state machine, parsing and encoding took 10.4 and 10.7 µs. Parsing once stays because it allocates less and is less code.
Keeping runs decoded gained 2.4 µs on `short` (7.7 to 5.3), and 10 on `long`, whose record is larger and was decoded a third time to check its fingerprints.

## Evicting a follower's records lost

A record is read once before its next version, so I expected the page cache to hold three times as many led records if a node dropped those
that it stores as a follower. b3ac4927 did that with `posix_fadvise`, while a quarter of the replaced records were older than the cache, and
d5ae9d21 removed it. I first credited it with the fall in reads above, until the counters of each thread showed that all of that was the write-ahead log's.

| `short`, 400,000 runs, 10,000 sends/s, 900 MB a node; one run each | Without | With |
|---|---|---|
| Bytes a send that reads of records take from the disk, after 55 s | 1,580 | 1,300 |
| The same after 125 s, once cleaning has begun | 2,355 | 2,289 |

Cleaning reads 3.2 to 3.4 KB a send through the same cache, which may be why the gain ends; I did not test that. A new leader would have paid for
it with a cold cache. So a send still reads the disk once its record has left the page cache.

## Backlogs

Up to 39 KB of unread events stayed in the record, and each later one took three keys. Now they leave it in compressed batches of four, and
the wait that reaches a batch moves it back, so commands seal it without a purge. Rows of a send of 1 KB, with a checkpoint after each:

| Backlog | None | To 8 | To 32 | To 64 | To 256 | To 10,000 |
|---|---|---|---|---|---|---|
| Before: KB; rows | 4.0; 1.1 | 5.9; 1.1 | 12.0; 1.0 | 19.2; 4.3 | 19.2; 5.0 | 19.2; 5.0 |
| Batches (7536dda5) | 4.0; 1.1 | 5.5; 1.3 | 6.0; 1.3 | 6.0; 1.3 | 6.4; 1.3 | 6.7; 2.3 |
| And the history is sealed when the backlog begins (e1cc45df) | 4.0; 1.1 | 4.6; 1.4 | 2.1; 1.3 | 2.2; 1.3 | 2.6; 1.3 | 2.9; 2.3 |

My first test passed on the middle row, because its run had no history. A run that stops reading keeps whatever its record then holds.

Moving only the payloads was rejected, since 64 stubs are 5 KB themselves. Events move only after a second or when the record is nearly full: a
busy run's rewrites are shared by the sends of a checkpoint, and each batch costs it a read.

## What the gains cost

| Case | Before | After |
|---|---|---|
| The worker is stopped for 30 s, 4,000 runs, 5,000 sends/s: KB of records a send | 14.5 | 8.1 |
| Ack p99 in the 30 s after it resumes; refusals | 1,327 ms; 67 | 307 ms; 0 |
| A node under the limit is stopped for 18 s: the longest acknowledgement | 1.19 s | 1.25 s |
| The range of p99 in the next 15 seconds, ms | 31 to 105 | 19 to 121 |
| A storm of 150,000 beside 5,000 sends/s, until the last handler | 8.9 s | 6.2 s; 7.2 s |

The later build of the first two rows also had I/O loops. Nothing is resident for a live run that was not before. A partition's decoded runs are bounded, and the counters by slot take 128 KB. I did not run 19M runs.

**In overload the CPU gain vanishes.** Three clusters side by side on 32 AMD EPYC vCPUs were all overloaded by 25,000 offered sends/s each, which spoiled that comparison. They acknowledged
17,000 and 13,600 before, and 18,000 and 13,300 after. Queues then exceed the decoded runs, so each is encoded after it has left the processor's cache (17 and 22 µs against 12
and 16). Encoding the newest run instead of the oldest should avoid that, and was not tried. The appending cluster of that series sustained 25,000/s at 111 µs, but its
preload was slower, and the disk's counters show that it then had the machine to itself. Whether a smaller record recovers better from overload is therefore open.

## What prevents 50 µs

No part is large. Of the 196 µs without a limit, the write-ahead log and the rest of each turn have 82, which shrink with the rate. The store thread has 29, sealing 11, the state machine 11,
peer frames 10, the record's codec 10, its read 9, requests 13, tasks 7 and the entry 6. Without the store thread, the read, the codec and sealing, half of what does not shrink would remain.

Of the 54 KB, received frames are 8, and about 22 are single copies of a payload or record between two stages. The rest is mostly protobuf's objects. Reaching 10 needs
pooled frames and a hand-written codec for commands, entries and records together; the record's alone [has lost](event-loop-cpu.md#the-flat-record-lost).
