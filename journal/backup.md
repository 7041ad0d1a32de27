# Online backup and restore

## Problem

A run lives in one partition, so a snapshot of each partition is right for each run. Runs also
depend on each other through outboxes, and two snapshots at different times break that:

- Sender after the delivery, receiver before it: the message is lost. A parent waits forever for a
  child that does not exist, or a late payment is marked as forwarded and is nowhere.
- Sender before its commit, receiver after the delivery: the receiver holds a message that the
  restored sender may never send, or sends with another payload under the same reference ID.

## Options for the cut

Only the last was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| Independent snapshots | Both failures above |
| Stop all writes | A point in time, but sends stall for as long as the slowest of 1,000 nodes takes |
| Cut every log at one cluster time | Stamps are lower bounds, so a delivery can be stamped before its cause. The store must also be checkpointed at exactly one entry. |
| Marker messages, with an epoch in each delivery | No pause at all, but a field in every delivery, and a state machine that waits for a snapshot in the middle of a batch |
| Block deliveries while the snapshots are taken | Chosen |

My first idea was to block at the sender, and to hold back the record of completed deliveries too,
durably in the log. Blocking at the receiver is enough. A delivery that was admitted before the block
is drained into its receiver's snapshot, and its sender committed before any snapshot. Any other is
applied after all snapshots, and so is its completion. The block can stay in the leader's memory,
because the last step confirms each leadership with a majority; a change makes the command start
again. The backup therefore adds nothing to the log.

The price is that one leader change anywhere during the window fails the attempt, and a node failure
during the download does too. It was not run on more than three nodes.

## Options for the restore

| Option | Assessment |
|---|---|
| Write rows into the stores of stopped nodes | Fastest, but needs the file and the placement on every machine |
| Replicate raw keys | Bypasses the run cache and the leader's due queues |
| One command per stored value, indexes derived from the record | Chosen: it needs no new replication path, works for any partitioning, and is idempotent |

Loading into a serving cluster would be wrong: a restored parent would start its child before the
child's rows arrive, and a sender would get a final `run_not_found`. So each partition has a restore
phase in its metadata, which splits inherit, and is unavailable from the first step to the last.

Not built: moving deadlines by the length of the outage. It would let repeated payments win, but it
makes "cancel after 24 hours" untrue for every run, so the manual describes a reconciliation.

## Tests, and one that could not fail

`BackupRestoreTest` backs up three nodes while 100 pairs of runs exchange numbered events, and
restores into one node. I removed the block to see it fail, and it passed three times out of three:
the snapshots of local nodes are only milliseconds apart.

| Snapshots | Block | Result |
|---|---|---|
| Concurrent | Off | Passed, 3 of 3 |
| 500 ms apart, by a temporary edit | Off | Failed: a consumer had 69 events, its producer 44 sends |
| 500 ms apart | On | Passed |

I added a test that steps through a `BackupSession` and sees the delivery arrive after 20 later
client sends. It fails without the block.

## Measurements

Three nodes, two workers and `mailrun bench --runs 200000 --rate 3000 --duration 70s` on one machine,
on cores that builds and tests were using too. Times include the start of the JVM.

| Backup | Runs | File | Window | Time |
|---|---|---|---|---|
| Under load | 323,584 | 77 MB | 213 ms | 13.4 s |
| Under load | 326,384 | 93 MB | 90 ms | 10.4 s |
| Under load | 330,062 | 106 MB | 84 ms | 10.1 s |
| Idle | 338,917 | 126 MB | 62 ms | 11.1 s |

The benchmark had no refusal and no wrong answer in 210,624 sends. The idle backup used 11.3 s of CPU
in the command, which compresses on one thread; that is the probable limit, and it was not tuned.

The last file went into four nodes. The first restore was killed after 14 s. The second took 15.7 s,
and a node was killed 12 s into it. `mailrun bench --verify-only` then found no wrong answer in
216,331 runs with 204,475 events. A request during the restore failed with "This node does not lead
the run's partition", because a follower's redirection replaced the leader's reason; the client now
keeps the reason.
