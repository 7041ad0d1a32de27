# Storage layout

## Problem

A node holds millions of runs on an 8 GiB disk. A partition must split without moving data, a crash
must leave all tables at one applied index, and a send should touch as few keys as possible. What goes
inside a run's record is the subject of run-record.md.

## Keys

A stored key is the table's ID (1 byte), the slot (2 bytes), then the rest below. A partition is
therefore one range per table: a split changes no key, and dropping a replica is one range deletion
per table. REPLICAS, which holds each replica's applied index, has no slot.

| Column family | Table | Rest of the key |
|---|---|---|
| Runs | RUNS | run ID |
| Runs | OVERFLOW | length-prefixed run ID, kind, number or name |
| Runs | PAYLOADS | the same |
| Indexes | TIMERS, OUTBOX, RETENTION | empty workflow, due time, run ID |
| Indexes | RUNNABLE, PARKED | workflow, due time, run ID |
| Indexes | LISTING | status, workflow, start time, run ID |
| Indexes | DEAD_LETTERS | run ID |

## Options for column families

1. **One per table.** Eleven memtables, and up to eleven files to write and sync at each flush. Not built.
2. **One for everything.** Atomic without further settings. It measured 38.5 µs per send against
   42.0 for option 3, within the noise of that round (rocksdb-tuning.md). But a run with large
   payloads would have them rewritten whenever its neighbours' records are compacted, and timer
   tombstones would wait for the compaction of gigabytes of records.
3. **Three, by access pattern:** records, payloads and indexes. Chosen first, for those two reasons.
   Neither was measured.
4. **One for the indexes, and eight for the runs, by slot.** The current layout, which bounds the size
   of a compaction ([compaction.md](compaction.md)). Payloads need no family of their own: the table's ID
   comes first in a key, so they are a separate key range.

## Timer entries that stay

Two of a send's three writes deleted the timer entry of one wait and added that of the next.
[engine-cpu.md](engine-cpu.md) rejected keeping the old entry: if it falls due first, it costs a read,
a command and a write, several times the saving. That risk depends on how much of the next wait the
entry covers, so it now stays only if it covers three quarters (`4b39e30`). A day for payment and then
a week for customs moves the entry as before. A series of equal timeouts moves it once per quarter of
the timeout. An entry of an absolute deadline never stays, because a million runs may share it, and
their useless commands would delay real timeouts.

| Per send and replica, replay of 5 million runs | Keys | Write | Flush | Compaction |
|---|---|---|---|---|
| Always moved | 4.66 | 4.8 µs | 4.6 µs | 16.9 µs |
| Kept | 3.33 | 3.6 µs | 3.7 µs | 15.4 µs |

The benchmark is the best case: its waits all have one timeout of an hour, and end within minutes. The
loss is largest when equal waits usually time out after an early event: one more command each. That case
was not measured, and the fraction was chosen by estimate. The remaining index writes are a run's first
and last timer change, its listing entry and its retention entry.

## Atomicity without RocksDB's log

The Raft log already makes writes durable, so RocksDB's own log is off. Column families would then
flush independently, and a crash could leave an applied index ahead of its records. `atomic_flush`
prevents that. `RocksStateStoreTest` fills only one family's memtable, kills the process and compares
all tables.

## Pitfalls

- With `create_if_missing`, a directory that lost its `CURRENT` file is taken for a new database. The
  store checks for that first and reports corruption.
- A truncated `MANIFEST` can look like an older state. Only a comparison with the Raft log reveals it.
- RocksJava extracts its library to a new temporary file at each start and deletes it only on a
  clean exit. The store extracts it into its own directory under a fixed name and unlinks it once
  loaded, so the data directory must not be mounted `noexec`.

## Detecting a restored directory

The `format` file records the inode and birth time of the `lock` file, which is never written. A copy
has different ones. The change time would also catch a restore over the existing files, but `chown -R`
changes it too, and some container platforms run that at every start. That case and block-level
snapshots are left to the peers' evidence.
