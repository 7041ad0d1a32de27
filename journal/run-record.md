# The run record and its cache

## Problem

Every replica applies every send and every commit, and a RocksDB operation costs more than the rest
of a command. A key for each fact (event, reference ID, read cursor, history entry, status) would
take about ten writes per send. One value for the whole run takes one, but makes a send to a run with
100,000 events cost O(n).

## Design

A run is one protobuf record. Its first 3 KiB of events and of history entries, 8 name queues, and
payloads up to 512 bytes are inline, as are the first 8 KiB of payloads up to 4 KiB. Later items get their own keys, and stay there, so nothing is
ever moved. Unread events of one name form a linked list, which keeps waits O(1) without a cursor.
Closing a run rewrites no event: a dead letter is an unread event of a closed run.

Index keys are a function of the record. A checkpoint writes the difference between the stored and
the current keys, so a run that becomes runnable and suspends again costs no index write. Idle
cache entries, and changed runs that wait, hold only the encoded record.

`StoreCostTest` asserts the counts: a cold send and its commit take one read and one
write; a duplicate writes nothing; and a send, wait or completion on a run with
100,000 events and 100,000 entries takes at most 8 reads and 8 writes.

## First measurements

`RunRecordBenchmark` (storage test sources) drove one engine on RocksDB through 300,000 shipments
with three events each, in random order, with incompressible payloads and a 1 MiB run cache. It
builds every task, as a leader does. Figures are CPU µs per send with its commit. "Process" includes
flushes, compaction, GC and JIT; "thread" is the calling thread, store reads and writes included. The
six variants ran side by side, three times, on 16 AMD EPYC vCPUs that other jobs kept at a load of 45
to 70. Compare rows with each other, not with other benchmarks.

These variants differed only in parameters. Both comparisons were later built in full; see below.

### Write-through or write-behind (256-byte payloads)

| Commands per checkpoint | Process | Thread | Of which store writes | Keys written | Bytes written |
|---|---|---|---|---|---|
| 1 (write-through) | 79-88 | 61-67 | 32-35 | 6.67 | 1,859 |
| 200 | 54-64 | 38-45 | 17-21 | 3.67 | 973 |
| **20,000** | **45-51** | **28-31** | **10-11** | 3.67 | 973 |

Merging the send with its commit, and batching at all, saves about 25 µs. Going from 200 to 20,000
commands writes the same keys and saves about 10 µs more, most of it inside the store's write call.
The 3.67 keys are the record, the timer changes, and a third of a completion's listing and retention
changes.

### Inline or separated payloads (20,000 commands per checkpoint)

| Payload | Layout | Process | Thread | Keys written | Bytes written |
|---|---|---|---|---|---|
| 256 bytes | **inline** | **45-51** | **28-31** | 3.67 | 973 |
| 256 bytes | separated | 64-67 | 45-49 | 4.67 | 764 |
| 1,536 bytes | inline | 92-108 | 43-48 | 3.67 | 3,533 |
| 1,536 bytes | **separated** | 88-98 | 54-59 | 4.67 | **2,044** |

Small payloads are clearly cheaper inline. For 1.5 KB, separation was expected to win on CPU too,
but the ranges overlap: it saves background work and pays for reading earlier payloads back for each
task. It stays the default because it writes 42% fewer bytes, and because followers build no tasks.
Limits between 512 and 2,048 bytes were not measured.

An idle run without input took 78 bytes in the store after compression, index keys included.

### Where the thread's time goes (256 bytes, inline, one JFR profile)

| Part | Share |
|---|---|
| Store writes | 41% |
| The cold read | 27% |
| Encoding records and index keys at a checkpoint | 10% |
| Building the task (leader only) | 8% |
| Applying the two commands | 6% |
| Cache and decoding | 5% |
| The benchmark itself | 5% |

The engine's own work on a follower is thus about 6 µs under this load, against a goal of 3. A
hand-written codec might recover part of it. It was not built, because the store costs three times
as much and protobuf gives the format its evolution rules.

Followers no longer execute commands, and the benchmark has changed since these figures.
engine-cpu.md describes how spilled items are read off the event loop.

## Patches

Only release 0.1.0 creates them. The [record log](record-log.md) writes whole records.

A shipment's record has 188, 733, 1,267 and 2,229 bytes after its start and its three events. Writing
each version is 4,417 bytes for 2,229 of content, and a run with ten events is far worse. Every extra
byte is also sent to two followers, and [compacted several times](compaction.md).

| Option | Why not |
|---|---|
| Each payload under its own key | One more key, and a read of each earlier payload for a task; measured below |
| A small head record, and a key for each send's new items | The same costs. Not built. |
| Appending protobuf fields, which merge when parsed | Cannot clear a field or change an event, and replicas with different checkpoints would hold different records. Not built. |
| **A byte-level patch, appended by RocksDB's merge operator** | Chosen (`a83d2fc`) |

The engine compares the stored and the new encoding field by field, and emits copies and literals. The
store applies the patches at each read, so snapshots, backups and the engine see whole records. RocksDB
only concatenates, because a merge operator cannot be written in Java.

| Per send and replica, replay of 5 million runs | Batch bytes | Write | Flush | Compaction | Bytes to disk |
|---|---|---|---|---|---|
| Whole records | 1,620 | 5.5 µs | 5.2 µs | 46.0 µs | 6,712 |
| Patches | 986 | 4.7 µs | 4.3 µs | 33.8 µs | 4,463 |

On three nodes with 600,000 runs and 30,000 sends/s, patches alone saved almost nothing: the store's
threads went from 72 to 69 µs a send, because reads rose from 19 to 24. Every run's short first record
had become a second block to read. A patch must now save 256 bytes (`167863f`), which took reads from
27 to 23 µs under the later compaction settings, in one run each.

Nothing joins patches into a plain record but a whole write, so their number must be bounded without
counting them. A patch of at most 1.5 times the record's growth is always safe, since the inline limits
bound the growth. A record whose lists have spilled no longer grows; its small changes are patches too,
except for a pseudorandom eighth (`794ab8b`). By count, that cuts such a run's record bytes about
sevenfold. Its time was not measured.

**The cost is a new safety condition.** A patch is not idempotent, and needs equal bytes in all
replicas, where a whole record would have repaired a difference. Each patch has the checksum of its
result, and a mismatch is handled as corruption, but only when the record is read. The simulator's store
applies every patch at once and fails on a mismatch. `StoredEncodingTest` pins the bytes of each state
machine version.

## The two trade-offs, built in full

| Losing design | Built | Removed |
|---|---|---|
| Write-through: a checkpoint starts as soon as the previous one is stored | `fab3e31` | `4a009aa` |
| Payloads above 240 bytes in blob files, outside the LSM tree | `ce1b48c` | `0c05853` |

Three nodes of two cores ran the three versions alternately, while other jobs used the machine's other
cores and its disk. Every answer was right. The runs are too short for compaction. Figures are µs per
offered send, over all replicas.

```sh
scripts/bench-local --runs 100000 --steady-state --rate 20000 --warmup 14s --duration 15s
```

| Version | Server CPU | Store writes | Flushes | Reads | Ack p99, ms |
|---|---|---|---|---|---|
| **Write-behind, inline** | 149; 140; 138 | 16; 15; 14 | 9; 8; 10 | 24; 23; 23 | 26; 26; 26 |
| Write-through | 199; 218; 205 | 56; 59; 55 | 16; 16; 13 | 26; 26; 26 | 31; 40; 47 |
| Blob files | 158; 198; 169 | 20; 22; 21 | 12; 17; 12 | 35; 38; 37 | 24; 46; 40 |

Blob files should do best where compaction costs most, so `RunRecordBenchmark` also compared them at
size, side by side, once each, on `167863f` with the same changes. "Engine" is the leader's, and
includes reading payloads for tasks.

| Live runs, payload | Layout | Engine | Write | Flush | Compaction | Bytes to disk | Peak MiB |
|---|---|---|---|---|---|---|---|
| 5M, 256 random bytes | **Inline** | 14.1 | 8.1 | 4.2 | 16.4 | 1,969 | 4,797 |
| | Blob files | 38.5 | 11.1 | 6.4 | 23.1 | 2,148 | 5,798 |
| 1.5M, 1,536 bytes, 60% compressible | **Inline** | 16.5 | 9.9 | 6.8 | 19.5 | 3,877 | 3,789 |
| | Own key in the tree | 41.7 | 11.6 | 7.2 | 21.1 | 3,760 | 3,688 |
| | Blob files | 41.2 | 14.3 | 10.0 | 15.6 | 2,687 | 5,333 |

I expected blob files to win at 1.5 KB. They write 31% fewer bytes there, but save no CPU on a follower,
and need 41% more disk because each value is compressed alone. Their garbage collection also had nothing
to free in these runs. With patches, an inline payload is written once too, so the first payloads up to
4 KiB moved into the record (`9e9419f`). On three nodes at 10,000 sends/s of 1.5 KB, that took reads from
62 to 45 µs a send and store writes from 28 to 22, in one run each.
