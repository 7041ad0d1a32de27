# A hash-indexed log for open runs

## Problem

Reads, flushes and compactions of RocksDB are over half of the server CPU of a send. A prototype of
an append-only log under a hash index did the store's work in a quarter of the CPU. The target was
60 µs for a send of `short` on three nodes of two cores.

## Decision

`RecordLogStore` is available with `--record-log true`, and off by default. It saved 9 to 19% of the
CPU in three pairs of short runs. **The target is missed: 118 µs.** The log needs more space and
bandwidth, two runs had an unexplained period of high latency, and nothing was measured with data
beyond the page cache. There, a snapshot or a backup would cost a random read for each open run.

## Design

| Question | Choice | Alternative, not built |
|---|---|---|
| RocksDB flushes whenever it likes | Sync the log before each batch | Sync in a flush listener. It cannot fail the flush, and the simulator would not run it |
| Collisions | 96 bits of a salted SHA-256, so they do not occur; reads compare the key | Short fingerprints, with the leader replicating each record's location. It changes the checkpoint format |
| Which segment to clean | The oldest, so deletions need no lifetime and the extent is a range | Cost and benefit. It would copy idle runs less often |
| Patches | The leader writes whole records; a received patch is applied by reading | Chains, which cost a read for each link |
| Snapshots of the index | An undo map outside the heap, created at the first change | Copy on write: a scan that overlaps a checkpoint would copy hundreds of tables |
| Restart | A summary of 19 bytes an entry for each sealed segment | A checkpoint of the index |
| Migration | A record moves at its next write, and shadows its old copy | A deletion in RocksDB for every new run |
| Timers and listings | Keys in RocksDB, as before | Scans of the index, as the prototype assumed |

The log starts only at state machine version 2. An empty column family then makes 0.1.0 refuse the
directory, where it would otherwise miss the open runs.

## Measurements

Each row is **one short run** on AMD EPYC VMs, with the data in the page cache and a retention of one
minute. None had a wrong answer. The same thread's cost varied by 20% within a run. On one VM of 8
cores, with the worker unpinned:

```sh
NODE_OPTIONS="--record-log true --run-retention 1m --history-retention 1m" WORKER_CORES=0-7 \
  BENCH_CORES=6-7 scripts/bench-local --check-after 3s --run-retention 1m \
  --workload short --runs 3000000 --steady-state --rate 30000 --warmup 70s --duration 120s
# long: --workload long --runs 30000 --rate 12000 --warmup 30s --duration 70s
```

| Workload, commit | Store | µs a send | Ack p99, ms | Refused | KB written a send | GB a node |
|---|---|---|---|---|---|---|
| `short`, 8bf860d | RocksDB | 129 | 55 | 0 | 5.6 | 2.7 |
| | Log | 118 | 32 | 0 | 7.7 | |
| `short`, 277cb74, 90 s | RocksDB | 127 | 41 | 0 | 6.1 | 2.3 |
| | Log | 121 | 379 | 16,944 | 7.9 | 4.5 |
| | Log, closed runs in blob files | 116 | 485 | 27,160 | 8.0 | 5.2 |
| `long`, 8bf860d | RocksDB | 197 | 18 | 0 | 10.9 | 1.8 |
| | RocksDB with blob files | 167 | 16 | 0 | 9.8 | 4.0 |
| | Log | 160 | 20 | 0 | 15.3 | 1.5 |
| | Log with blob files | 143 | 17 | 0 | 15.8 | 2.5 |

On three VMs of 2 cores with disks capped at 3,000 operations and 125 MiB a second, with 1M `short`
runs at 20,000 sends/s for 80 s (8bf860d), RocksDB took 173 µs at a p99 of 146 ms and refused 1,318
sends. The log took 144 µs at 71 ms and refused none.

The µs of a `short` send by thread, once purges have started (8bf860d):

| | Loop | Reads | Store writes and cleaning | Flushes | WAL |
|---|---|---|---|---|---|
| RocksDB | 48 to 49 | 31 to 36 | 11 to 12 | 8 to 10 | 5 |
| Log | 43 to 59 | 14 to 22 | 20 to 30 | 4 to 8 | 5 |

Compactions add 9 to 27 µs with RocksDB, and 2 to 16 with the log (277cb74).

## Wrong guesses and failures

- **The prototype's factor of four.** A short run closes after three events, so RocksDB still gets a
  lookup at its start, its closed record, and a read and a deletion at its purge, besides all timer
  and listing keys. In a profile, RocksDB was half of the read threads' time and a quarter of the
  store thread's. Lookups and updates in the index were another 22% of the latter.
- **Both log runs at 277cb74 had about 20 s of ack p99 between 300 and 1,200 ms,** with eight times the
  usual collector time and half the disk writes. It did not recur in a run with diagnostics. The cause is
  unknown; a slow sync delays checkpoints with the log, and does not with RocksDB alone.
- **Space.** 5M `short` runs took 5.8 GB of log on each node, and three nodes filled a disk of 24 GB.
  They refused sends, and spent 25 to 45 µs a send on reclaiming compactions. The log has since kept
  less garbage when free space is low; that run was not repeated.
- **LZ4 for records of 2 KB or more** (632f0f8, removed in 8bf860d) ran on every replica, and took 22%
  of the servers' CPU on `long`.
- **Blob files** for values of 1,000 bytes or more, uncompressed, cut a node's compaction time on
  `long` from about 3 s a minute to 0.8 s. The rest of the difference in the table is within the
  variation of the loop. They took 1.7 to 2.3 times the space, so they were tried only as a local
  change of options. A column family for history blocks alone was not tried.

## Checks

- `RecordLogStoreTest` crashes the store 1,500 times at random disk operations. It fails without the
  sync of the tail, of a summary or of the directory, and without the repetition of `deleteSlots`. It
  does not notice the removal of the wait for reads before a segment is deleted.
- `mailrun verify record` for 450 s beside the benchmark, on three VMs with `--memtable 4MiB`
  (15887f9), passed without time limits. All nodes lost power together once before the migration,
  four times with the log in use, and once after it was drained.
