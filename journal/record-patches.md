# Patches of run records, and the store of an aged node

## Problem

A follower gets and writes a run's whole record for each event. The targets for a `long` send of 1 KB were 4 KB out of the leader, 6 KB written by all replicas,
and 105 µs on three aged nodes. [Appending](appending-runs.md) had lost, but patches had never been compared aged or at a high rate.

## Result

**Both targets for bytes are missed, and patches lost.** They save a fifth of the leader's bytes, not half, and cost more CPU than they save.
The profile showed that the record was not the store's largest cost. Two changes of memory alone, and none of a format, took a third off the threads for the store, RocksDB and reads, and 59% off the disk reads.

| A send at 12,000/s, over three aged nodes | Before | Compact index | And patches (lost) | Compact index and copies (kept) |
|---|---|---|---|---|
| Server µs | 252 | 227 | 229 | 216 |
| The node loop | 128 | 126 | 122 | 122 |
| The store thread | 43 | 39 | 48 | 40 |
| RocksDB's flushes and compactions | 19 | 4 | 4 | 3 |
| Threads that read records and items | 20 | 14 | 15 | 12 |
| The archive's files; the write-ahead log | 14; 14 | 13; 15 | 14; 15 | 13; 15 |
| The compilers, which depend on the warm-up | 7 | 9 | 3 | 3 |
| KB that leave a node | 7.6 | 7.5 | 6.1 | 7.5 |
| KB written | 12.4 | 11.8 | 10.5 | 11.9 |
| Disk reads for 1,000 sends | 438 | 322 | 346 | 179 |
| Ack p50; p99, ms | 14; 44 | 14; 38 | 12; 39 | 11; 24 |

```sh
scripts/bench-aged --workload long --rate 12000 --warmup 100s --duration 30s --preload-time 60s --check-every 200
```

Each column is one run under async-profiler, on a 32-core VM whose other cores and disk were busy. Trust the bytes and each thread's difference, not the totals or latencies.
The last two columns had 130 s of warm-up, and only the first had the servers' AOT cache. The log had not begun cleaning. No answer was wrong.
A send includes the 15% of duplicates. The bytes that leave a node are its sockets' counters; the 10 KB of [the peak day](peak-day.md) were measured on other machines, with TLS and tunnels.

The roofline is 30 µs. The first column is 8.4 times that, and the last 7.2.

At 24,000/s, with that day's changes of the archive, the kept design took 164 µs: the loop 93, the store thread 36, reading threads 11, the write-ahead log 8, the archive's files 4 and RocksDB 3.
The ack p99 was 45 ms over 30 s without a refusal, with 169 disk reads for 1,000 sends. The send-to-handler p99 was 823 ms, so that rate was not sustained.

## What a record holds

Means over 1,500 events of the benchmark's generator, in runs of its lengths.

| Bytes | With loop state | A plain loop |
|---|---|---|
| Event stubs, and the last payloads | 1,282 | 1,352 |
| The open group | 1,160 | 3,669 |
| The record; after LZ4 | 2,913; 2,234 | 5,343; 3,910 |
| Groups and pages, for each event | 537 in 0.21 rows | 384 in 0.10 rows |

So even a record of no bytes would leave 4.2 KB on the wire and 6.8 KB on the disks. The log entry, the task, the items and the archive take those.

## Options

| Option | Gain | Why not |
|---|---|---|
| The follower applies a patch and stores the whole record | Only the wire | Two more reads for each send |
| A patch copies the payload from the follower's log entry | 0.3 KB for each follower, by estimate | Followers would decompress entries and compress records, and a fast-forward has no entries |
| **Followers chain patches in the record log; the leader stores whole records** | Below | Built, and lost |
| The leader stores chains too | Its bytes | It reads several parts for each send |
| No open group: each block is an item | Half of the record on all replicas, by calculation | 2.3 times the rows, and so of a closing run's reads |
| zstd for the record | 15% of its bytes | 13 µs at level -3, and more at level 1, against 5 for LZ4 |
| LZ4 skips the open group | 2.3 µs, and 7 for a plain loop | 11% and 25% more bytes: the blocks still repeat each other |
| Rarer checkpoints | Nothing: a run's events are 34 s apart | They help [a light load](#small-checkpoints) |

## Chains

4e78f60c has the prototype, and 52cafa93 removed it. The leader compares a record with that of the last checkpoint, and sends copies and compressed literals.
A follower compares the patch's base checksum with one in its index, and appends the patch without a read. Every third version is whole.
It lacks recovery, scans, eviction and erasure of chains, which could only add to its cost.

| Patches after a whole record | 0 | 1 | 2 (built) | 3 | 5 | 15 |
|---|---|---|---|---|---|---|
| Mean bytes that a follower stores, with loop state | 2,234 | 1,520 | 1,323 | 1,166 | 1,034 | 902 |
| The same for a plain loop | 3,910 | 2,319 | 1,798 | 1,537 | 1,272 | 885 |
| Parts that a new leader reads, with loop state | 1 | 1.5 | 1.9 | 2.3 | 3.2 | 6.8 |

| One run each: whole records; patches | Server µs | Store thread, µs | KB to peers | KB that the store thread writes |
|---|---|---|---|---|
| Aged `long`, 12,000/s | 227; 229 | 39; 48 | 6.3; 4.8 | 7.4; 5.9 |
| `long`, 8,000 runs, 24,000/s | 168; 169 | 30; 35 | 4.9; 4.1 | 5.4; 4.6 |
| The same with 20,000 runs and saturated workers, 22,000/s offered | 220; 232 | 54; 72 | 8.2; 5.4 | 12.3; 9.9 |
| `long-plain`, 5,000 runs, 6,000/s | 439; 465 | 92; 113 | 14.1; 8.0 | 19.5; 13.4 |

In the aged run, building patches took 5.5 µs, and the followers' second index entries 4. The smaller writes saved 1.2 µs, and the smaller frames 3. **Rows cost more than bytes once more.**

The reads decide it. After a zone is lost, each moved run takes 1.9 reads in place of one, and [twelve aged nodes](fleet-load.md#twelve-aged-nodes) already reached their disks' limit.
A backup or refill from a former follower would read patches at random. Patches would win where bytes cost CPU, as in the tunnels of the peak day: about 28 µs there, if that cost is all by the byte. I did not measure that.

## The compact index

An item took 69 bytes of the record log's index, and a `long` run has eleven. An aged node's items therefore overflowed into RocksDB, although its runs would have fitted ten times.
Now up to 16 consecutive items share one key, and each adds 12 bytes. 300,000 runs with eleven items each take 34% of the earlier memory.

| Cost | |
|---|---|
| An item's insertion moves its cell | About 0.7 µs a send |
| A start looks up each item, where it only appended | Opening a cached store of 600,000 runs and 6.6M items on two cores took 6.8 to 8.3 s in place of 2.7 to 3.3, in five runs each. It reads their summaries once in place of twice |
| The index now holds three times the items | A start with a full default index would take about 35 s, by extrapolation, and took about 5 |

Rebuilding the growing tables is two fifths of that load. Growing them by half in place of a fifth saved only a tenth, for more memory, and was not kept. Appending first and merging each table in bulk was not tried. With 19M live runs the runs alone fill the default index, so nothing changes there.

## Copies of led runs

A node's led runs took 240 MB, its page cache held 520 MB of their segments, and still about a fifth of their reads missed. A page stays when its records are replaced.
A node whose reads miss now keeps a copy of each led record until it is replaced, in the memory that `record-index` allows and the index does not use. Backups read the copies too.

My first rule counted only the reads that reached a file. After a cold start those are all misses, so a large machine would have evicted its followers' records for good.
The copies' hits now count against that eviction, but do not end the copying. The measured build had the first rule, which acts alike while over 1% of the reads miss.

Reads of records fell from 1,360 to 330 bytes a send, with about 200 MB for the copies. Reading took 5 µs less, and copying 1.7 more.

| Cost | |
|---|---|
| Such a node uses all of `record-index` | While a simulated index of 320 MiB grew and displaced the copies, the process grew by at most 375 MiB |
| The copies take memory from the page cache, which holds the same records | By calculation, a node whose led runs far exceed both hits about a fifth less often. Not measured |

## Small checkpoints

At 200 `short` sends a second, a node wrote 30 checkpoints a second of about 20 runs each, and its store thread took 125 of 1,090 µs a send. The cost is a sync and a wake-up for each.
A checkpoint below 256 KiB now waits 1.2 s in place of 0.4. A new leader then executes up to 1.5 s of so light a load. On three nodes at 600 `short` sends/s, the store thread fell from 116 to 68 µs a send, in one run each.

## What stands in the way

| µs an aged send | Why it stays |
|---|---|
| The kernel's writes and syncs of the record log: 7 | 1 µs a KB. Only fewer bytes help, and the options above cost more |
| LZ4 of the record, and its decompression: 8 | Without it, each replica stores 30% more |
| Copies, checksums, the index and routing: about 17 | Cache misses of 1.2 rows on three replicas. No part exceeds 2 |
| Sealing: 12; encoding and decoding the record: 8 | Joining a group's blocks takes 2.8, and saves a sixth of the items' bytes |
| The items of closing runs: 8, and most of the remaining reads | Larger groups would make every record larger |
