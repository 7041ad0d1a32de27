# A snapshot that needs no log

## Problem

A follower continues from the index of its snapshot, so the leader's shared WAL had to hold all traffic of the node during the copy.
If the disk could not, the snapshot repeated forever ([bug note](bugs/core-05-never-refilled.md)). The copy's view also kept the store's garbage for as long.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Backpressure | Tried earlier. It stopped timeouts for 6.5 s. |
| The receiver spools checkpoints, and stores them after the copy | Simple, but still a log that outlasts the copy. On equal disks the receiver ends up as full as the leader. |
| Successive differences: resend the current values of changed keys | My first design. `StateStore.write` requires a run's index rows in the same batch as its record, a point read of such a row needs a cursor, and the set of keys is unbounded. |
| **Ranges of slots, each from a new view, followed by the exact checkpoints** | Chosen. |

A run lives in one slot, so a checkpoint can be cut by slots without breaking the store's rules, and a patch finds its base. Changes to
finished ranges go out with the next chunk, those to later ranges are dropped, and only those to the current range wait. With 16 ranges that is 1/256 of
the partition's traffic. The store writer opens the views, which orders them with the checkpoints without comparing indexes.

A busy range is abandoned at 16 MiB of changes, and copied again in quarters. After the last range the queue only shrinks, so the transfer ends under any load that the
follower can store.

## What remains of the log

A receiver of 0.3.0 does not announce `accepts_changes`, and gets the old transfer. So does the one attempt after the changes have exceeded 64 MiB. That takes a
stalled receiver, or a single slot that gets so much while it is copied unthrottled. A run may have 1 GiB, and 0.3.0 could copy such a slot given disk space, so I
kept this path. A split during the transfer restarts it.

**A wrong guess.** I removed the rule that ends throttling once the WAL has grown, since the WAL no longer matters. The regression test then failed for another reason:
its data grows at two thirds of the throttled rate, so the copy would have taken longer than the test allows. The rule is back, and counts from the start of the transfer.

## For copies of files

The archive's files are [sent before the ranges](archive-copies.md). Smaller ranges read the record log less sequentially; that was not measured on a cold disk.

## Results

Three real nodes on three shared cores held 3 GiB of payloads, and took 32 MiB/s of sends while one was refilled. Each figure is one run.

| Sends | Refill with 0.3.0 | Now | Largest WAL with 0.3.0 | Now |
|---|---|---|---|---|
| Compressible | 53 s | 59 s, 64 s | 353 MiB | 353 MiB |
| Random | 52 s | 62 s | 1,505 MiB | 1,121 MiB |

The refill is slower, presumably because data that arrives in later ranges is now copied under the rate limit. The disks had space to spare, so the leader still
kept 1 GiB for a voter that is behind. `RefillTest` covers a leader without that space. Latency during a transfer was not measured.

The simulator's `refill` scenario abandons a range in most seeds. With the held changes dropped on purpose, 20 of 20 seeds fail.
