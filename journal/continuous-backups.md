# Continuous backups

## Problem

A [backup to a file](backup.md) is a full copy through one thread of the CLI, at 13 to 24 MB/s for the cluster. Zefra's would take 22 hours or more, and start again after any
failure. The targets were 100 MB/s from each node, and a loss of at most two minutes. A node may hold 19M live runs, so two minutes allow only the changed ones.

## How a backup learns what is new

Only the last option was built. The others were rejected on paper.

| Option | Assessment |
|---|---|
| Copy the store's new files | The first plan. Segments and archive files differ between replicas, mix all slots, and are rewritten by cleaning and merging. Every failover would start a full copy |
| Ship the Raft log | The log would have to outlast an outage of the location, and a restore would execute it, with the rules of every version |
| Changed keys in memory | Lost in a restart, and unbounded during an outage. A rolling restart would leave no new backup for hours |
| A local journal in `REPLICAS` | Survives restarts, but a moved replica lacks it, and often leads within the minute |
| A replicated row for each changed run | Right in all cases, but one more RocksDB key for each send on each replica |
| **Eight rows of keys for each checkpoint, keyed by slot** | Chosen. Checkpoints, snapshots and splits carry them like any row, so replication did not change |

The eight ranges are those of three halvings, which is how partitions split. A fourth split between two backups strands some rows, and those slots are copied again.

The journal proves its own completeness: a row has the position and log time of each entry, and a reader follows them from the previous backup's checkpoint to its own.
So trimming needs no agreement, a misconfigured node costs only a copy, and a log that a recovery has replaced is noticed. Both ends come from the metadata in the snapshot itself.

**A trap.** Followers sometimes execute entries themselves, and then checkpoint at other indexes, so a row may straddle the previous backup. Its keys are a superset of the changes, with one
exception: a checkpoint that creates and archives a run never deletes it from `RUNS`, although the backup may have it there. Both tables therefore count as one key.

## Rows stay as they are stored

The file export rewrites each record with its partition's builds, rewinds and horizons. I first meant to reuse it. But those change while a record does not, so an old chunk would hold a stale
conversion: a runnable run whose task was lost since, or a deadline from before a time correction. The manifest has the metadata instead, and the restore converts. A backup then decodes
nothing, and archived rows expire without a deletion in any increment.

## Bases by ranges of slots

One full copy would pin a snapshot for hours, and fail with any node. Each backup instead copies slots in full for a third of its interval, from the snapshot of its increment. The first copy, the
repair of a gap and the bound on a chain are then one mechanism. A slot is due once its increments outweigh its base, which bounds a restore's reads, or after 1,440 backups, which bounds
its requests and lets pruning be one comparison of sequence numbers. The price is that closed runs are copied again each day. Merging increments in the location would avoid that; it was not built.

The first version (fddd289a) wrote bases first, to skip their increments. But 20 s of bases read 2.4 GB, which can displace the recent rows that the increment then reads one by one. Increments now come first.
That is an argument; I did not measure it under a memory limit.

## The restore

Nodes read the chain from its newest end, with a set of the keys seen, and submit only final values. That needs no new command, and loads may overlap or repeat. A range ends at 128 MiB of increments, which bounds the set.

**Live runs are not served before the closed ones have arrived.** Without its closed runs, a cluster would answer a retried send with `run_not_found`, and start a finished shipment again. Only histories could
come later. But a late delivery or a reset rewrites an archived run together with its history, so each such command and every history read would need a state "not yet loaded", in the log and
through splits. A history that arrived afterwards would belong to a run that has changed. I left that out.

## Smaller decisions

| Question | Decision |
|---|---|
| Coordinator | The leader of slot 0, without state of its own. A manifest names its parent, so two coordinators need no conditional write, which not every store has |
| A directory that is not shared | Each attempt starts with a marker that all nodes must read. It also keeps a failing location from blocking deliveries |
| S3 client | `aws-lightweight-client-java`: 88 KB, no dependencies, and no chain of credential providers. Its transport has no timeout for uploads, so the JDK's client replaces that. Instance roles are not supported |
| Where the location is set | On each node. The map and the API never see credentials, and no request can point a node at another server |

A review of my own found that trimming deleted 20,000 rows a minute, while 24 replicas add 28,800. It now repeats until none is left.

**A wrong guess.** Nodes first trimmed the rows whose log time was an interval before the last window. In seed 70 of `backed-up-moves`, a slow disk applied entries three seconds after their stamps, and the next leader lacked
their rows. The backup was right, but copied everything. The coordinator now sends each partition's position.

## Tests

The simulator runs seven other workloads with backups on, and compares each published chain with a full export of the very snapshots. For the cut it uses the dependency positions that partitions
already record for forks. The first 96 seeds all passed, so I planted bugs, with 12 seeds each:

| Planted bug | Failed seeds |
|---|---|
| Deletions are ignored | 11 |
| `RUNS` and `ARCHIVED_RUNS` are separate keys | 12 |
| Expired archived rows are restored | 12 |
| The snapshot does not wait for a checkpoint | 11 |
| One journal row for a whole partition | 2 |
| Deliveries are not blocked | 1 |
| Pruning ignores the chain | 1; 12 after a check that retained backups stay listed was added |
| Gaps are not detected | 0 with forced recoveries; 11 in `backed-up-gaps`, which was added for it |

## Measurements

[The manual](../docs/reference/measurements.md#backups) has the rates. They are of fddd289a, on a machine with a load average above 80. The backup ran at its rate limit, at 8.5 ms of CPU for each MB, so about one
core at low priority. The restore takes 31 ms for each MB, since each row is a command.

**The cost to live sends is not settled.** One node on two cores took 2,000 `long` sends/s for 40 s, with 30,000 live runs. With backups on, the first copy and two increments fell into that time, about 570 MB in all. The machine's
load average was about 60, and I had no idle one. The runs alternated, at 0fa612c8, and had no wrong answer.

| Backups | Ack p50 | Ack p99 | Server CPU for a send | Of that, backup threads |
|---|---|---|---|---|
| Off | 7.3, 6.9 ms | 32, 50 ms | 282, 293 µs | |
| On | 7.0, 6.6 ms | 182, 21 ms | 384, 373 µs | 73, 72 µs |

The 182 ms come from the first four seconds, in which the first copy may have run; the other run shows no such effect. In an earlier run with mostly increments, the backup threads took 19 µs a send.

Not measured: a cold disk, where a narrow range of slots reads the record log in small pieces and an increment has one read in flight; a remote S3, where a long chain costs a range up to 1,440 sequential
requests; more than three real nodes. At Zefra's peak rate, I estimate 85 MB of heap for a day's chain on a restoring node.

## Pruning by age, not by time

A review found that pruning compared cluster times. After most clocks had jumped beyond the retention, one backup pruned all earlier ones, and was itself
refused by a cluster with right clocks. After the correction, that backup stopped all pruning until its date. Both cases are in `BackupRepositoryTest`, and failed.
A backup's age is now the sum of the gaps after it, each between 0 and two intervals. Counting backups instead would have changed the retention with the interval.
