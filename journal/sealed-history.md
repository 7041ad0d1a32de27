# Sealed history

[A later entry](long-run-cost.md) measures this design in steady state, and revises its compressor, groups,
fingerprints and conversion.

## The problem

A task carried the whole history, which the leader read item by item, decoded and encoded again. A
run's 100th event of 1 KB cost the servers 1,517 µs, 19 times its second. Beyond the inline limits,
each event also wrote about five keys: event, reference ID, payload and two history entries.

A lower bound for a plain loop's 100th event, estimated: 80 µs as for any event, 4 to compress it
once, five reads of 5, and 40 to copy and send about 45 KB. That is 150 µs. With loop state it is
the 80, plus about 10 for compressing and storing the event.

## The design

`docs/internals/architecture.md` describes the layout. These choices were made by argument, not measured:

| Question | Chosen | Rejected |
|---|---|---|
| Finding a position's group | Consecutive numbers and a binary search | A directory grows the record. Keys by position form a chain that a purge must read. |
| Compression | LZ4 in pure Java | Zstandard and the faster LZ4 variants need native code or `Unsafe` in users' workers. Deflate is slow on the loop. |
| Blocks on the wire | A kind of `HistoryEntry`, expanded by a lazy list on the handler's thread | A field of `Task` would not combine with skipped ranges or paged reads. |
| "Not seen" | 16 bits for each of the first 1,024 paged events, in order, so a match names its page; then a key each | A Bloom filter names no page, and any filter of all events makes the record unbounded. |
| Payloads after continue-as-new | Purged implicitly: their group number is below the first live one | Rewriting each event, which needs every page |
| What is not in the record | Sealed by purge commands, which are paced and prefetched | Reads during a send or commit |
| Format 1 | Converted at the first change after the run has 1.5 KB of history | A sweep: an idle run gains nothing, and short runs keep their bytes. |

At most 1.6% of new sends match a fingerprint and read a page. From the 1,040th event on, every send
also looks up a key, which RocksDB's filter normally answers from memory.

## Measurements

Three nodes of two cores on one 8-core VM, with workers and the generator on others. **All are
single runs of about a minute with 10,000 runs, `--run-cache 1MiB` and the data in the page cache.**
None is a steady state: purges had not begun. Other changes landed between the commits, and the VMs
share their hosts, so no difference between rows is the gain of one change. No run had a wrong answer.

`mailrun bench --workload W --runs 10000 --rate R`:

| Commit | Workload; store of records | Offered/s | Acknowledged/s | µs a send | Ack p99, ms | Send to handler p50; p99, ms |
|---|---|---|---|---|---|---|
| 25a5fb9 | `long-plain`; RocksDB | 12,000 | 11,984 | 259 | 35 | 42; 2,703 |
| 25a5fb9 | `long-plain`; RocksDB | 18,000 | 17,991 | 220 | 418 | 451; 14,942 |
| 8c0ea05 | `long-plain`; RocksDB | 20,000 | 20,046 | 120 | 27 | 295; 11,928 |
| 8c0ea05 | `long-plain`; record log | 20,000 | 20,008 | 155 | 76 | 391; 14,549 |
| e491b25 | `long`; record log that compresses | 35,000 | 28,295 | 182 | 2,114 | 170; 12,648 |
| 37b8ac5 | `long`; record log | 35,000 | 35,009 | 113 | 194 | 46; 758 |
| 5cd7843 | `long`; RocksDB | 40,000 | 40,006 | 58 | 30 | 16; 58 |
| 5cd7843 | `long`; RocksDB | 60,000 | 30,617 | 171 | 1,311 | 1,434; 16,056 |

Only `long` at 40,000 keeps the limit of 250 ms from send to handler.
In `long-plain`, workers need about 360 µs
an event, half of it for JSON. In the one run where it was checked, the VM with two of the three
workers lost 37% of its time to its host. The busiest runs of the Zipf distribution also get events
faster than one commit at a time can read them. The two causes were not separated.

**Overload lowers the rate:** at 60,000 offered, with one worker of six cores, half were refused and a
send cost three times as much. The likely cause, not profiled, is that events of a handler's backlog
leave the record for three keys each, which purges must then seal and delete.

`short` at 5cd7843, with 300,000 runs at 30,000 sends/s, cost 55 µs a send at an ack p99 of 26 ms. It
was not run beside 7311692.

Server µs for one event on workers without cached handlers, with `mailrun dev`:

| | 1st to 3rd | 100th | 10,000th | Ratio |
|---|---|---|---|---|
| Plain loop, 7311692 | 78 | 1,517 | | 19.4 |
| Plain loop, e491b25 | 100 | 398 | | 4.0 |
| Plain loop, 37b8ac5 | 111 | 409 | | 3.7 |
| Plain loop, 8c0ea05, after a warm-up with long runs; shared machine | 81 | 258 | | 3.2 |
| Loop state, 37b8ac5, 100 runs at a time; shared machine | 151, 184 | 174, 162 | 212, 205 | 1.0; 1.24 |

The target of 3 for a plain loop is missed. Without the warm-up, the JIT compiler had 27% of the
samples at the 100th event. With loop state, the worker took 53 to 62 µs at every age.

## What failed

**One level of blocks** (25a5fb9, replaced by 37b8ac5). The record held up to 6 KB uncompressed, and
each block had its own key. The guess was that reads of 4 µs would not matter. They were 17% of the
CPU in `long-plain`. In `long`, the record log compressed the same payloads on three replicas at every
send, which was 22%. Small blocks that collect in the record fix both. The cost is that the record
now depends on the compressor's output, which `SealingTest` pins by checksum.

**Whole records of plain loops.** The open group adds up to 8 KB to such a record. RocksDB stores
patches, and the three nodes wrote 200 MiB/s at 20,000 sends/s. With the record log they wrote 480 or
more. Smaller groups were not tried.

**A payload that outlived its generation.** A handler may decode an event after it was sealed, and a
failure then copies the payload out of the block. If that dead letter was acknowledged, continue-as-new
did not purge the copy. The property test against an engine that never seals found it on its first
run. An acknowledgement now points the event at its group again.

**Ageing the benchmark's runs in turns**, instead of one burst for each, reached 340 to 400 runs a
second against 285 to 335. The two rows of 8c0ea05 used it. The gain was too small to keep.

## Not built

- **Compressing payloads before the log.** In `long`, the write-ahead log takes 5% of the CPU and
  sending to peers 4%. Halving their bytes would barely pay for decompressing at each seal.
- **A flat record.** Decoding and encoding the record take 4.5%. Sealing takes 10%, of which LZ4 is 4.

## Cached handlers

The worker's cache was already bounded by bytes, and preferred by the leader. But a leader remembers
8,192 handlers and a worker keeps 256. After an eviction the worker got a suffix, and had to ask for
the history. Commits now carry the number of the oldest cached handler. The gain was not measured.
