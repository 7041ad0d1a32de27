# The change feed

## Problem

To find the newly closed runs, a reader had to list 30 days of runs. The feed must give each change once, within 2 s, with a cursor under 1 KiB
for 4,000 partitions, and never with a silent gap. It is always on, and `short` makes two changes for every three sends, so recording may cost about 2 µs a send.
[The manual](../docs/internals/features.md#the-change-feed) describes the result.

## Design

I built only the chosen column. The other was ruled out by reasoning, not by measurement.

| Question | Choice | Rejected |
|---|---|---|
| The order | The time epoch, then log time | Index time, which also never decreases. After `correct-time`, partitions differ in it by the error that each one saw, so one that was idle would hold all pages back by that error for good |
| The store | The archive's history files | RocksDB: compaction, and a deletion for each row. A third kind of file: the same retention, and every path of snapshots again |
| A row | About 70 changes, under the partition's first slot | One change under its run's slot, which a split would carry. Files are sorted by slot, so a page in time order would read a block for each of 16,384 slots |
| Where a row ends | At 4 KiB or 1 s. The open row is in the metadata | At a checkpoint: rows would differ between replicas and replays, which the simulator compares. At a log entry: estimated at two to four changes a row |
| A split | Rows stay, and the upper half lists its ancestors | Copying them, when a split is one log entry that moves nothing |
| Idle partitions | They log an entry when a reader has seen a newer change elsewhere | A heartbeat, which an idle cluster would pay for. An entry for each poll, which an idle reader would cause |
| The newest changes | Read from memory | Waiting for a checkpoint as listings do. A follower of the feed would force one with each poll, and defeat the write-behind cache |
| Restores, forks and recoveries | The cursor has the sum of each slot's lineage | One value for each partition: too long. A time of the last discontinuity: it trusts the clocks of two clusters, and hides the earlier changes from a reader that starts again |
| A long poll | The reader polls, after 25 to 400 ms | A parked query on each partition: thousands of admitted long polls for one reader |
| An operation | Counts if it changed the run's record | Counting each OK: the retries of a cancellation or hold also get one |

A partition's end is a position and not only a time. So the partition with the newest change needs no further entry, and the test kit's manual clock need not advance.

A reader that starts at the very oldest change would lose a race with the expiry: at 10,000 changes a second, its first cursor is under a second ahead of it.
So a first page starts up to a minute later. I kept the rows' retention exact instead of adding a grace period, which would have needed a horizon of its own.

## What it costs

All on a VM with a load average of 46 to 56.

| Measure | Without the feed | With it |
|---|---|---|
| The engine alone, µs for a start and a close, alternately | 6.2, 7.8, 8.8, 8.0 | 9.6, 9.8, 10.7, 12.0 |
| One node, `short` at 6,000 sends/s, µs a send without the compiler, alternately | 144, 143, 137 | 125, 144, 176 |

The first row is 0.6 to 1.3 µs for each of the run's three sends. **The second row shows nothing:** its noise is twenty times the effect.
A profile of that node had 118 samples of 2 ms in `ChangeLog` over 180,000 sends, or 1.3 µs a send. All of the archive's compression took 0.2 µs, and I
estimate the feed's share of sealing and merging at 0.2 µs from its share of the bytes. Serializing a change is a third of `ChangeLog`, and appending it to the open row a sixth.

I did not measure three replicas, or a reader that is days behind. Each of its queries seeks in every later history file, of which there are up to about 100.

## Planted bugs

| Bug | Scenario | Seeds that failed |
|---|---|---|
| A page does not wait for idle partitions | `feed-moves` | 1 of 6 |
| A shard ignores its ancestors | `feed-moves` | 3 of 6 |
| Feed time lacks the epoch | `feed-correction` | 4 of 4 |
| A recovery keeps the lineage | `feed-recovery` | 4 of 4 |
| A fork keeps the lineage | `fork` | 4 of 4 |
| Cursors never expire | `feed-expiry` | 6 of 6 |
| They expire 1.5 s late | `feed-expiry` | 2 of 6 |
| A repeated operation is recorded again | `feed-correction` | 3 of 3 |

## Room for erasure

A row is found by the position of any of its changes, and a put replaces it. So a run with labels can list the positions of its changes, and an erasure
can rewrite those rows without a scan. Rows from before a split are in another partition, and need a command through the outbox. Reading the labels from the run instead
would have made erasure free, but costs a point read for each change, and shows later labels than the change had.
