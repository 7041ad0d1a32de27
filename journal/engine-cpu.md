# The engine's cost per send

## Problem

At 40,000 sends/s on 3 nodes of 2 cores, a node has about 42 µs per send and used about 58. Only
leaders execute commands, but every replica pays for each key and byte of a checkpoint. Tasks and
queries also read spilled items on the event loop.

## Method

`RunRecordBenchmark DIR LIVE_RUNS SENDS 256` (storage tests) drives one engine on RocksDB with
shipments that have the example's step results. It replaces each completed run, builds and
serializes every task, and reads every record from the store. Figures are µs per send. Writes and
background work (flushes, compaction, GC, JIT) are CPU time; the engine's time is wall time on pinned
cores. Variants ran side by side, once each, on an AMD EPYC VM with other load. The base ran twice,
which shows the noise.

## Keys and bytes

A send writes 4.66 keys and 1,574 bytes: 1.33 records, 2 timer changes, 1 listing change and a third
of a retention entry. To find what a redesign could gain at most, the benchmark filtered its batches
(500,000 live runs, 2 million sends, one core).

| Variant | Keys | Write | Background |
|---|---|---|---|
| Base | 4.66 | 11.7, 13.0 | 21.1, 23.2 |
| Without LISTING | 3.66 | 9.9 | 18.7 |
| Without TIMERS | 2.67 | 8.0 | 19.2 |
| Without any index | 1.33 | 5.4 | 17.8 |
| A closed run's record in PAYLOADS, and 90 bytes in RUNS | 5.00 | 12.7 | 20.4 |
| The same with blob files | 5.00 | 12.0 | 17.3 |

An index operation thus costs about 3 µs. None was removed at first; the second option below was later
built with a condition ([storage-layout.md](storage-layout.md)).

- **LISTING written once, or with the status as its value,** saves 1 or 2 of a run's 3 operations.
  A filter for a rare status would then scan every entry. Running and completed runs can each be the
  rare ones, so neither can do without its key range.
- **Keeping a timer entry when the next deadline is later** saves up to 4 of 6 operations, about
  4 µs a send. An entry that falls due early costs a read, a command and a rewrite of the record. It
  pays only if consecutive waits have the same timeout and end long before it, as the benchmark's do.
  A shipment that waits a day for payment and then a week for customs would lose.
- **One timer key per run, with the deadline as its value,** halves the operations, but every scan
  reads the whole slot: 1,200 entries at 20 million runs.
- **Moving closed records** gains nothing without blob files, and about 4 µs with them. Blob files
  free their space late, which an 8 GiB disk cannot afford (rocksdb-tuning.md).
- **Shorter keys and relative times** would save 2 to 3% of the bytes, by count. Not built.

The content type `application/octet-stream` is now a flag, which saves 48 bytes a send. The rest of
a record is mostly payloads and step results.

## The event loop

200,000 live runs, 800,000 sends, two cores.

| Variant | Engine | Allocated bytes |
|---|---|---|
| Base | 12.6, 14.2 | 16,650, 16,810 |
| **A run is encoded when it suspends** | 9.4 | 16,530 |
| **Also: `bytes` fields refer to the record** | 9.9 | 15,330 |

Encoding at the checkpoint took 22% of the engine's time, mostly in cache misses, and kept the decoded
objects alive across young collections. Parsing without copies gained no measurable time, and was
kept for the garbage.

Building and serializing the task is the largest remaining part, 26% before these changes. Copying
stored entries into the task as bytes might save half of that. It was not built, because the stored
format would become part of the wire format.

## Reads outside the record

`ItemPrefetch` executes a task or query on a private copy of the run off the loop, and keeps the
values that it read. The loop then executes it again with those values. Using the first result would
save the second parse, which was about a tenth of a cold replay's time, but is correct only if the
run has not changed since its last stored checkpoint.

In one profile of a node under 10,000 sends/s of 1.5 KB, 6% of the time in item reads was still on
the loop, and the private execution cost 2% of the node's CPU.

`ColdReplayBenchmark ADDRESS RUN_ID 4` (SDK tests) measures the time from a send to its step on a new
worker, with 25,000 waits and 25,000 steps in the history. Three nodes and the worker had two cores
each, and the store's files were in the page cache. Each row has two or three worker processes.

| Variant | First replay of a worker process, ms | Later replays, ms |
|---|---|---|
| Point reads, 1,024 items a page | 815-1,500 | 825-974 |
| Range reads, 1,024 items a page | 1,520-2,268 | 742-1,187 |
| **Range reads, 4,096 items a page** | 987-1,732 | 316-718 |

Range reads alone gained nothing measurable end to end, against expectation: the 74 round trips cost
more than the reads. The largest first figure of the last two rows also includes newly started nodes.
A new process spends more CPU on compilation than on the replay, and missed 1 s.

The node's reads and the handler's replay took turns. A worker now requests the next page before it
replays the current one, and loads its JSON codec before it grants credits (240bd1d). Together they
took the first replay of a process from 885, 869 and 866 ms to 554, 605 and 543 ms, in alternating runs
on warm nodes and shared cores. On 3bf0d6d, with two cores for each node and a busy machine, five new
processes took 713 to 1,117 ms. Several pages in flight were not built: a node refuses reads while a connection has
unsent data, and a refusal gives the task back.

Sends and waits prefetch their spilled items while their entry is replicated (43d9e6a). They do not
execute on a private copy, because a wait that follows a queue through a store at another checkpoint
would fail in arbitrary ways. Tests count the reads that remain on the loop, which are none; the gain
in latency was not measured, since every benchmark here fits the page cache. Purges of long runs and
the closing of a mailbox [followed later](pacing-and-admission.md#a-hot-run-that-continues-as-new).

## The worker

One profile at 15,000 sends/s (52 µs a send) showed no single large cost: 48% on the handler threads,
JSON included, and 43% on the worker's loop, mostly protobuf and system calls. Nothing was changed.
