# The cost of a long run's event in steady state

## Problem

With 10,000 runs for 45 s, a send of `long` cost the servers 58 µs and one of `long-plain` 120. With
100,000 runs for five minutes they cost 200 and 500. Purges, compaction, cache misses, the reads of a
replay and the size of the record were all suspects.

## Method

Three VMs of four AMD EPYC cores ran one node each, pinned to two cores. Workers and the generator had
other VMs. Packets went through tunnels. **The VMs lost 0 to 2.4 cores to their hosts,** changing
within seconds, so latencies of two runs cannot be compared, and CPU only within about 10%. Small gains
are therefore taken from the share of a method in a profile. Sizes were compared within one run, by a
local build that changed them every 12 or 30 s. All figures are µs a send over three nodes, with 15%
duplicates. No run had a wrong answer.

## Result

**The targets of 40,000 and 60,000 sends/s for `long`, and 20,000 for `long-plain`, are missed.** The nodes carry
40,000 and 20,000, but not within the latency limits. Five minutes each with 300,000 runs, at 52dd363:

| | Offered/s | Refused | Ack p50; p99, ms | Handler p99, ms | µs a send | Loop busy | Steal, cores |
|---|---|---|---|---|---|---|---|
| `long` | 40,000 | 0.5% | 32; 169 | 354 | 99 | 62 to 76% | 0.15 to 0.23 |
| `long`, **sustained** | 16,000 | 0 | 14; 38 | 41 | 135 | 37 to 45% | 0.11 to 0.39 |
| `long-plain` | 20,000 | 0.5% | 26; 212 | 414 | 163 | 52 to 62% | 0.17 to 0.45 |
| `long-plain` | 10,000 | 0.5% | 16; 138 | 397 | 217 | 38 to 41% | 0.16 to 0.67 |

```sh
# Nodes: --run-retention 2m --history-retention 2m. Workers: -J-XX:+UseParallelGC -J-Xms2g -J-Xmn1500m
mailrun bench --workload long --runs 300000 --rate 40000 --warmup 130s --duration 630s \
  --surge-rate 16000 --surge-at 300s --surge-duration 330s --split-at 300s,330s
```

With 100,000 runs (b969364), two minutes of `long` at 25,000/s had an ack p99 of 56 ms. Of 60,000/s, 43,800 were
acknowledged.

- **The event loop limits `long`,** at 52 to 58 µs. Its profile is flat: sealing 6, encoding and decoding the record 8,
  executing commands 4, parsing them twice 4, tasks 3, compressing the entry 2, and the rest in requests, reads and
  sockets. The store thread takes 27 to 39 µs, with cleaning. That is 3.7 times the roofline.
- Nine full collections of 88 to 168 ms fell into the five minutes at 40,000/s.
- **The last row mostly measures the host.** In its 36 seconds with a p99 above 100 ms, the worst VM lost a median of
  2.0 cores, against 0.8 in the seconds below 50 ms. The median second had a p99 of 43 ms. No rate of `long-plain` was
  shown to be sustained with 300,000 runs, and nothing was measured on dedicated machines.

Steal is not the only cause. On one machine of 32 cores (64806c4), `long` at 40,000/s took 98 µs, had an ack p99
of 203 ms, and 2.1% of its sends were refused. The three nodes wrote 455 MB/s to one disk, and a build overlapped
the first 90 s. All refusals fell into seconds 132 to 168, whose cause was not traced. `long-plain` at 20,000/s took
152 µs there, with a p99 of 164 ms and 0.1% refused. With G1 and no heap limit, each of its workers grew to 30 GB, of
which 11 GB was old generation. Whether that was all garbage was not checked.

## The gap was RocksDB

ea95f00 with 100,000 runs, after the first purges:

| | `long`, 20,000/s | `long-plain`, 7,000/s |
|---|---|---|
| Compactions and flushes | 70 | 64 |
| Reads of records | 33 | 53 |
| Reads of groups | | 40 |
| Store writes | 14 | 13 |
| Write-ahead log | 9 | 32 |
| Event loop; of which sealing | 87; 12 | 160; 12 |
| Total | 219 | 373 |
| Workers | 33 | 540 |

The records of 10,000 runs had fitted the memtable. Purges, the first suspect, were below the
profile's threshold of 1.2 µs. A lower rate also spreads a node's fixed third of a core over fewer sends,
which is 140 µs at 7,000/s. The [record log](record-log.md) removed most of the first three rows.

## Roofline

An estimate for one unique event of 1 KB, from unit costs in microbenchmarks and profiles: native LZ4 takes 0.6 to 1.1 µs a KB and 0.2 to
decompress, a socket about 0.4 a KB at each end, a file append 0.6, and a cached read 1.5 plus 0.4 a KB.

| | Loop state | Plain loop at its mean age of 50 |
|---|---|---|
| Receive the send and the commit; answer both; send the task's 1.3 KB | 4 | 4 |
| Compress the entry, send it twice, append and sync it three times | 5 | 5 |
| Read the record | 2 | 2 |
| Engine, Raft and dispatch on flat data | 10 | 10 |
| Compress the event; send twice and append three times its 0.45 KB and a head of 0.5 KB, with their index updates and cleaning | 9 | 9 |
| Read and send 22 KB of blocks | | 22 |
| **A unique event** | **30** | **52** |
| A send, with duplicates at a third of the price | 27 | 46 |

A worker that replays 50 events cannot be faster than Jackson's tokenizer, at 1.8 µs each, and LZ4 in Java, at
0.6: 120 µs and the handler's own work.

## Changes, each by itself

| Change | Commit | Before | After | Source |
|---|---|---|---|---|
| Native LZ4 for blocks, although a group is now compressed a second time | 669d442 | 5.7 | 3.4 | Profile |
| Sealing copies stored entries unparsed | 669d442 | 6.1 | 3.6 | Profile |
| So does a task, as one uncompressed block: building and encoding it | 669d442 | 6.3 | 4.4 | Profile |
| A closed group is one block: bytes of a payload in a block of 2, and of 12 | 669d442 | 411 B | 296 B | Microbenchmark |
| A log entry is compressed: MiB/s that a node writes at 30,000/s | 29f8ddf | 98 | 72 | Two runs |
| The same: loop and log thread of the node without steal | | 67 | 59 | Two runs. Alternating within one run showed only the log thread's 1.6 |
| 39 KB of unread events stay in the record, not 13 | 37820cf | | | Not measured by itself |
| Fingerprint buckets: the 10,000th event against the 100th | 31606a1 | 1.35 to 1.9 times | 1.22 to 1.33 | Different methods |
| The items of tasks have a read queue of their own: median ack p99 of `long-plain`, ms | b969364 | 60 | 58 | Alternating. No gain in the page cache; kept for disks, where it is not measured |
| Worker: records are decoded without a set of names | bed8579 | 251 | 200 | Profile |
| Worker: an uncached handler unwinds at its first wait | dd3a6da | 22 | 0 | Profile, the blocking call alone |

Together, the worker's changes and a higher rate took `long-plain` from about 475 to 340 µs with G1, and to 320
with the parallel collector.

The record decoder had three faults that its differential test missed, because that compared only values and had
no unwrapped or delegating record: it reported an unknown field before a missing one, and misread those two kinds.

Groups now close by their uncompressed size. The native and the Java compressor produce different bytes,
and a replica without the library would otherwise have numbered its groups differently.

**The entry, not the payload, is compressed.** The plan was to compress each payload once and keep it so
until the worker. A payload of 1,020 bytes alone compresses to 515, and to 296 beside eleven others. Blocks of
such payloads would thus take 40 to 70% more space and task bytes, unless sealing decompressed them again.
Every reader of a payload would also need to know the encoding. Compressing the entry costs 1.9 µs, gets the
ratio of many commands, and followers never decompress it. Padding limits its ratio to 8, since
replication bounds its buffers by stored bytes. The payload variant was not built.

**Buckets.** Beyond 1,024 events, each reference ID had a key in RocksDB, and each send a lookup there.
Fingerprints of 10,000 events in the record would be rewritten with each send; in one item, each send would
read 20 KB and match falsely one time in seven. Sixteen buckets cost one read of 2.5 KB, and a purge for each 256
events. Beyond 32,768 events, keys remain: several sets of buckets would need a read each.

**The sweep** of format 1 records its progress as one slot number in the log, which both halves of a split
inherit. Without that, each new leader would scan every record. An index of unconverted runs was no option,
because 0.1.0 did not write one.

## An event's cost by its age

Every 700 ms, 1,000 runs of one age got one event each, with the ages and an idle period in rotation, 48 times.
Each record had thus been stored in between, and no handler was cached. Mean µs an event at 6ad996d:

| | 2nd | 100th | 10,000th | Idle | Against the 2nd; without the idle cost |
|---|---|---|---|---|---|
| Loop state, servers | 217 | 223 | 271 | 77 | 1.03 and 1.25; 1.04 and 1.39 |
| Loop state, worker and sender | 50 | 45 | 49 | 3 | 0.9 and 1.0 |
| Plain loop, servers | 206 | 411 | | 68 | 2.0; 2.5 |
| Plain loop, worker and sender | 44 | 478 | | 5 | 11; 12 |

The 10,000th event still pays for a second read, of its bucket, and for the private execution that prefetches it.

A closed loop that sends as fast as its worker answers gives a plain loop higher ratios. There, the 100th events
arrive at a fifth of the rate of the second, so each bears five times the nodes' fixed cost. On two new clusters of
one VM (b969364), three consecutive runs gave 3.9, 3.8 and 2.1, and 4.1, 3.7 and 3.1. The 100th event fell from 469
and 387 µs to 156 and 155 as the nodes warmed up; the second ended at 74 and 50.

Other figures, at 6ad996d and b969364:

- **Disk reads.** With 100,000 loop runs of 40 events and the files evicted from the page cache, three sets of 3,000
  sends, with their tasks and commits, caused 3,038, 2,937 and 2,814 reads on all nodes together.
- **Fan-out and fan-in of 10,000 children** took 3.8, 4.8 and 3.8 s on three new clusters and workers, and 2.6 to 5.0 s
  afterwards. An earlier cluster, one of whose VMs lost 1.4 cores to its host, took 6.1 and 6.5 s. No change aimed at it.
- **Neighbours.** Beside 5,000 sends/s, four runs of 30,000 events continued as new at once: the ack p99 of that
  second was 30 ms, between 21 and 21. In two other runs it was 20 and 27, against about 16. The purge of four
  such runs changed nothing in those two, except perhaps for one second of 44 ms. In the first, p99 rose from 17 to
  about 28 ms and stayed there for the remaining 15 s. Deferred turns would explain that, but it was not confirmed.

One repetition at 64806c4 ran four clusters side by side on one machine, each on eight cores:

| | Result |
|---|---|
| Loop state, servers: 2nd, 100th and 10,000th event | 190, 213 and 283 µs: 1.12 and **1.49 times**, above the target of 1.25 |
| The same, worker and sender | 36, 30 and 31 µs |
| Plain loop, servers: 2nd and 100th event | 210 and 441 µs: 2.1 times |
| Disk reads for 3,000 cold sends, on the whole device | 2,955 |
| Fan-out and fan-in | 3.0 s cold, then 2.3 to 2.7 s |
| A busy run beside 20,000 sends/s, 15 times | 133 to 709 events/s; median 478, or 586 without the first three |

## Tried without gain

CPU is the percentage of a core on the node with the least steal, without the JIT compiler.

| `long` at 30,000/s | CPU | MiB/s written |
|---|---|---|
| **Blocks of 2 events, groups of 6, pages of 16** | 81 | 72 |
| Blocks of 1, groups of 3, pages of 8 | 80 | 56 |
| Blocks and groups of 3, pages of 8 | 79 | 63 |
| Blocks and groups of 2, pages of 8 | 79 | 52 |

I expected a record of half the size to save 10 µs. The additional keys cost as much. They would also
exceed the log's index at 300,000 runs, where a key costs six times more, so the sizes stayed.

| Other attempts | Result |
|---|---|
| Five events uncompressed in the record, then compressed once | 15% more writes, no less CPU |
| Groups of 9 or 36 KB in `long-plain`, not 18 | 35 and 63 MiB/s against 46; equal CPU |
| Records not compressed, since their blocks are | 35% more writes, equal CPU |
| Checkpoints of 1 or 2 MiB, not 4 | The store thread took 2.2 and 1.4 times the CPU |
| Lingers of 4 or 2 ms, not 8 | Within the noise |
| A checkpoint goes to the second follower 25 ms later | Ack p50 23 ms against 30, 48 against 58, and in `long-plain` 22 against 21. The worst seconds were equal |

Not built: a JSON reader and an LZ4 decoder of our own for workers. They might save 140 and 35 of
430 µs, and would replace well-kept libraries where a mistake changes users' data.

## Ageing

The benchmark sent each run its whole age in one burst, which spilled to three keys an event: 410 runs a second.
Rounds of six events, on the record log, age about 900 a second, and 300,000 in six minutes.
