# The archive of closed runs

## Problem

With the default retention, a `long` send cost 258 µs over three nodes, against 172 when closed runs were purged after 30 s
([the aged benchmark](aged-benchmark.md)). A closed run never changes, but it had up to eleven keys in RocksDB's compaction, two rows
in the index family, and two purge commands. It took 28.5 KB, and 4.0 KB after its history. At 50M closed runs, one merge
of all index rows stalled the node's writes.

The targets were 10 µs a send, 12 KB and 1.5 KB a run, and a node of 8 GiB with 19M live and 190M retained runs.
[The manual](../docs/internals/storage.md#the-archive) describes the result.

## Design

| Question | Choice | Rejected |
|---|---|---|
| Who archives | The leader's engine, as rows of a checkpoint | Each store by itself. It would read and compress every run three times, and could not drop the purge commands, since the engine would not know |
| Which items a run has | Those that the existing purges delete from a scratch copy | A scan by prefix: the record log sorts a whole slot for it. A list of item kinds: replies, keys and backlogs were adding kinds at the same time, and none needed a line for the archive |
| What remains after the history | What the first purge leaves of that copy | A format of its own, which would have to repeat every rule on duplicates and digests |
| Expiry | Two horizons in the partition's metadata, which each entry advances | Comparing with log time less the retention at each read. A longer retention would then revive runs whose files some replicas had deleted |
| Staging | One row of RocksDB for each checkpoint, and a persistent tree in memory | A log of its own, which costs an fsync for each checkpoint. Staged keys in RocksDB, which is the cost to be removed |
| Files | For all partitions of a node, sorted by slot | For each partition: 36 times as many small files, and a split would share them anyway |
| When a file is garbage | By the times of each slot in it, 22 bytes a slot | One time range. An idle partition's horizon stops at its last run, and would keep every file that it has a row in |
| Ruling out a start | A blocked Bloom filter of 16 bits a key, in files of up to a twelfth of the total | 10 bits: over 30 files, about a quarter of the starts would read the disk |
| A command on an archived run | Always opens its history too | Only the status for sends. The state of a reply depends on the history, and a feature that overlooked that would answer wrongly in silence |
| Background work | In `flush`, in proportion to the sealed bytes | A thread, which the simulator would have to schedule |

Three things had to follow the horizons.

- **The delivery fence.** Deleting a run raises it to the run's highest answered stamp. Raising it when the run is archived would
  fence the child starts in flight. So a run is archived only if that stamp is at most its time, and the fence follows the horizon.
- **Corrections of time.** The horizons stand still until the retention has passed the highest log time.
- **Idle partitions** have no entries, so their leaders propose one.

## What it costs

I ran four clusters at once on a VM with 32 AMD EPYC cores, which was too many: its CPUs waited 1,600 s for the host, against 7,800 s
of CPU time, and two of three pairs timed out or stalled. So the first row is a single pair. The others ran alternately on a
machine with a load average of 100, with one unreplicated node. Both sides read each closed run once, for the check.

| `long`, µs a send | Before, retention of 30 s | Archive, default retention | Difference | Without the compiler |
|---|---|---|---|---|
| Three nodes, 10,000 sends/s, 50M closed runs | 284 | 298 | 14 | 7 |
| One node, 8,000 sends/s, 10M closed runs | 84, 94, 86 | 99, 122, 108 | 15, 29, 22 | 12, 21, 16 |

**So the retention adds 14 to 29 µs, where it added about 85, and the target of 10 is missed.** That includes the check's reads, which now
decompress a history. Nothing in it grows with the number of closed runs, except the number of merges for each row.
RocksDB's compaction took 1.9 µs on three nodes, against 49 before. The next steps would be to purge only one copy, and to merge histories without copying their rows.

A profile of the single node divides the archive's work like this. It replaces two purges, and the storing of a closed record.

| Work | µs a send | On |
|---|---|---|
| zstd of a history, 70 KB | 5.4 | The leader's store thread |
| Reading the items, with both purges on a copy | 5.0 | The leader's prefetch threads |
| The command, which purges another copy | 1.6 | The leader's loop |
| Sealing and merging | 2.3 | Each replica |

## Size

**Both targets are missed.** Preloaded `long` runs take 15.6 KB with their history and 2.9 KB without. Their events all have one time.
Runs that 0.3.0 executed under load took 16.8 KB after their upgrade. `short` takes 580 bytes without its history, down from 660,
but 2,100 with it, up from 1,630, because the history's row repeats the record.

The second target cannot be met without weakening the conflict check. Each of the 50 events keeps a random UUID and 16 bytes of SHA-256,
which alone are 1,560 bytes. The first came from the payloads alone, at 7.5 KB. A history also has each reference ID, step and loop state.

| 200 runs of 51 events, with random times | Run, bytes | History, bytes | µs for a history |
|---|---|---|---|
| Uncompressed | 4,480 | 69,600 | |
| **zstd, level 1** | **3,030** | **14,400** | 150 to 180 |
| Level -1 | 3,550 | 19,400 | 140 |
| Level 3 | 3,060 | 14,800 | 220 |
| Level 9 | 3,050 | 13,800 | 960 |
| Level 19 | 2,970 | 12,900 | 32,000 |
| Level 1, with hexadecimal text and digests packed into a second stream | 2,410 | 12,900 | |
| Level 1, with the run's row as the history's dictionary | | 12,900 | |

Packing saves an eighth, but needs a pass over every byte in Java, and the dictionary ties each history to one version of the other row.
I built neither. Digests of 8 bytes would save 400 more, but a sender could then construct two payloads without a conflict.

## Density

One node with two cores and 8 GiB, `short` at 7,800 sends/s, on that overloaded VM. No answer was wrong.

| Live runs; closed runs | 1.9M; 19M | 19M; 190M |
|---|---|---|
| Store; of which the archive | 5.0 GiB; 2.5 GiB in 80 files | 23.3 GiB; 9.4 GiB in 139 files |
| Anonymous memory | 1.3 GiB | 2.5 GiB |
| Ready after a kill, with the page cache intact | 3.7 s | 8.1 s |
| Acknowledged sends/s; refused | 7,250; 7% | 7,415; 5% |
| Ack p50, p99 | 11 ms, 803 ms | 30 ms, 954 ms |
| µs a send | 112 | 189 |
| Of which blocking reads; compaction; flushes with the archive's work | 11; 0.2; 7 | 68; 17; 4 |
| Runs and histories expired on time | All | All |

Memory and the restart meet the target, and grow far more slowly than the data. **The rate is not shown:** both nodes refused sends
in episodes, the small one too, beside clusters that were being loaded and deleted on the same disk. I had no second run.
The larger node's extra cost is in the live runs, half of which exceed the record log's index and so are in RocksDB.
The preloaded closed runs are small and compress to 53 bytes. Real ones would need 570 GB, but the same memory for their filters.

## The stall

Closed runs no longer have index rows in RocksDB, but live runs beyond the record log's index do, and an upgrade deletes all the old ones.
I deleted five eighths of 30M index rows, with a flush every 150 ms, on two cores.

| Compaction threads | Longest write and flush | Stalls in RocksDB's log |
|---|---|---|
| 1 | 14.4 s | 136 |
| 2 | 0.15 s | 0 |

## What went wrong

- **Listings read a block of every file in every slot.** Among 30M closed runs, `closedAfter` took 5 to 8 s for its first page, and takes 0.03 to
  0.08 s since it skips the older rows. A workflow without runs took 8 to 12 s. With workflows in the filters it takes 4 to 8 s, and I did not
  profile the rest. Failed runs have a table of their own: finding that there are none takes 0.3 to 0.7 s. A count of all 30M did not end within 20 s.
- A restored run can have closed in the future, so its row's time is not always a bound of its end. The partition records the largest excess.
- The merge policy proposed only its largest merge. While that lacked disk space, sealed files accumulated without limit.
- A child that ends within the uncertainty of its parent's clock has a stamp after its end, and at first stayed mutable for 30 days.
- I meant to drop expired histories while exporting a backup. A chunk could then have become empty, which marks the end of the backup.

## Room for later features

| Feature | How |
|---|---|
| Reset | An ordinary handler. Changing an archived run makes it mutable, and it is archived again when it closes |
| Erasure | The same, but the old bytes stay until their file is merged with the tombstone's or expires. A deadline needs a rewrite of that one file, which probes the later files for each row |
| A new index of closed runs | A table in `ArchivedIndexes`, and its prefix in `ArchiveRows.getLookupLength` |

## Checks

- `ArchiveStoreTest` compares the store with a model through 720 crashes at random disk operations, and flips a bit in, and truncates at, every byte of two files.
- The simulator's `archive` scenario failed in 4 of 8 seeds without the staging log, in 4 of 8 without the sync of a file, and in 8 of 8 with a horizon 500 ms early.
- One node of each earlier release stored 1,400 to 6,300 closed runs and was killed. After the upgrade and another kill, the sweep had ended, and the listings were the same as at the first start.
  The runs of 0.3.0 also passed its own `bench --verify-only`.
- Two of three nodes of 0.3.0 were upgraded, and one was rolled back after a load. They had no archive until the third was upgraded, and all checks passed.
