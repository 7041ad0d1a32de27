# The run record and its cache

## Problem

Every replica applies every send and every commit, and a RocksDB operation costs more than the rest
of a command. A key for each fact (event, reference ID, read cursor, history entry, status) would
take about ten writes per send. One value for the whole run takes one, but makes a send to a run with
100,000 events cost O(n).

## Design

A run is one protobuf record. Its first 3 KiB of events and of history entries, 8 name queues, and
payloads up to 512 bytes are inline. Later items get their own keys, and stay there, so nothing is
ever moved. Unread events of one name form a linked list, which keeps waits O(1) without a cursor.
Closing a run rewrites no event: a dead letter is an unread event of a closed run.

Index keys are a function of the record. A checkpoint writes the difference between the stored and
the current keys, so a run that becomes runnable and suspends again costs no index write. Idle
cache entries, and changed runs that wait, hold only the encoded record.

`StoreCostTest` asserts the counts: a cold send and its commit take one read, one record put, and one
timer delete and put; a duplicate writes nothing; and a send, wait or completion on a run with
100,000 events and 100,000 entries takes at most 8 reads and 8 writes.

## Measurements

`RunRecordBenchmark` (storage test sources) drove one engine on RocksDB through 300,000 shipments
with three events each, in random order, with incompressible payloads and a 1 MiB run cache. It
builds every task, as a leader does. Figures are CPU µs per send with its commit. "Process" includes
flushes, compaction, GC and JIT; "thread" is the calling thread, store reads and writes included. The
six variants ran side by side, three times, on 16 AMD EPYC vCPUs that other jobs kept at a load of 45
to 70. Compare rows with each other, not with other benchmarks.

The variants differ only in parameters, so there is no losing commit.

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

## Later changes

Followers no longer execute commands, and the benchmark has changed since these figures.
engine-cpu.md has the current costs, and describes how spilled items are read off the event loop.
