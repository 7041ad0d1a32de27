# Backups and refills on busy, cold nodes

## Problem

On [twelve aged nodes](fleet-load.md#twelve-aged-nodes), the newest backup was 447 s old, the first copy ran at 14 MB/s a node, and a refill at 15 to 35 MB/s. The refill began again many times.

I reproduced all three with `scripts/bench-aged`: three nodes of 1.5 GiB, each with 125,000 live `long` runs and 3M closed ones (3.5 GB), and a cgroup limit of 3,000 reads and 125 MiB a second.
The nodes, a worker, the generator and at times a build shared three cores. So reads and CPU for each MB mean something, and rates and latencies little. Each figure is one run.

## Where the small reads came from

**A wrong guess.** The first diagnosis was the record log, which a scan of a narrow range of slots reads in small pieces. I ordered its batches by slot and widened the ranges, and nothing changed.
Two thirds of the store were RocksDB's blob files: the items for which the log's index had no room. An iterator reads each blob with a call of its own, RocksDB reads ahead only in
its tables, and its default advice of random access turns off the kernel's readahead. A blob file is in key order, so without that advice the kernel finds the pattern.

| First backup of one node | Disk reads for each MB | Backup threads' CPU for each MB | Time until the backup was complete |
|---|---|---|---|
| Before | 158 | 17.5 ms | 143 s |
| Record log ordered by slot, and four bases in a scan | 180 for each MB read from disk, against 163 before | Not separated | 106 s |
| And no advice of random access | 4.5 | 9.7 ms | 48 s |

The machine's `read_ahead_kb` is 8,192. With the usual 128, there are at least eight reads for each MB.

The advice also applies to point reads. The prefetch threads read about 2 KB for each send afterwards. While the benchmark closed all runs, which reads all their items, a read averaged about 18 KB against 6.5 KB before.

The changes to the record log stay, since a node with more memory keeps its items there. `FileOrderReaderTest` shows their effect in reads: one for each batch, in place of one for each record.

| Change | Reason |
|---|---|
| A batch is appended in the order of slots | The records of a range are adjacent |
| One scan copies four bases, into chunks of their own | Longer extents. Larger bases would make a restore read other slots' rows |
| A refill's ranges grow to eight times their first size while few changes arrive | Longer extents |
| An increment reads 16 MiB of a table at a time in file order, and writes them in key order | Chunks in file order would span many slots, and each range of a restore would read all of them |
| A copy evicts the pages that it had to load | They displace those of live runs. Blob files cannot do this |

Increments from a cold cache were not measured: at the rate that three cores allow, their rows were still cached.

## A backup that survives changes

The log showed three causes. A change of the leader of slot 0 started a second coordinator, whose probe aborted all exports. Any node that was silent for 2 or 5 s failed the attempt, and all
other nodes' work with it. And a change of any leader failed the cut, which on a large cluster is always the case.

| Question | Option | Assessment |
|---|---|---|
| A leader changes during the cut | Repeat the cut | Cheap, but the chance of success falls with the size of the cluster |
| | Forbid transfers during the cut | Elections remain, and a slow node could not shed its groups |
| | **Account for terms** | The gate blocks a whole node, so a new leader that has opened the session admits nothing either. The cut holds if such nodes report every term from its start to its end |
| The coordinator changes | The new one waits for the old one | Loses the work if the old one is dead |
| | **The new one collects the same exports** | Each exporter keeps the plan. Both may publish, under one name if the result is the same |
| A node dies during the export | Another replica exports its partitions | It has no view of the cut, unless all replicas pin one |
| | **Publish the rest as a partial backup** | The missing slots keep their previous position. The next backup copies their changes, and of the others only what is new |

Terms count from the opening, not from the checkpoint: a leader outside the session could otherwise admit a delivery whose sender has already stored its checkpoint.
A term without a leader looks like an unknown leader, so a failed election still repeats the cut, as does a split.

`backed-up-handovers` requests a transfer every 50 ms, then kills a coordinator, and requires every export with a chunk to reach a manifest. Three of its first 70 seeds failed. In two, a coordinator that
came late found the results dropped, and published a partial sibling, which then hid the next export. It now publishes nothing if that backup exists. In the third, a probe ended before the exporting node had answered.

In seed 316, a coordinator listed the manifests up to backup 7, and its probe waited while others published 8 and 9. It then exported a redundant backup 8 and was killed. No backup was wrong.
A node that has exported a later backup now refuses each coordinator's first such attempt, so that it lists again. Refusing all of them would stop backups to a location that has lost its manifests,
and listing again only after a probe that waited would miss a listing that is stale for another reason.

## A refill that keeps its leader

Every restart followed a change of leader. The copy's reads made a source slow, it handed over its groups, and the successor began the copy again and became slow. The restarts a few seconds apart came after
the load, when the benchmark closes all runs as fast as it can. All nodes then have latencies of 1 to 2 s, and each looks slow in turn.

A leader that sends a snapshot now keeps that group, unless it stalls for 3 s or has stalled for a second repeatedly during 10 s. My first rule, a stored chunk in the last second, let go under exactly that overload.
Continuing the copy as a follower would survive real failovers too. It needs the receiver to accept a state from a node that is not its leader, and was not built.

A node also sends at most two snapshots to one receiver. In the fleet, one source had three of the four.

| Refill at 300 sends/s | Copied | Snapshots begun during the load | Sources' reads for each MB, with live reads | Median of the seconds' ack p99 |
|---|---|---|---|---|
| Before, beside a build | 1.3 GB in 157 s | 29 | 250 | 803 ms |
| After, with the first rule | 8 of 12 partitions, about 2.4 GB, in 76 s | 13, none twice | 20 | 35 ms |

The three cores were never idle in the second run, so 32 MB/s is their limit. **100 MB/s is not shown.**

## Restores and scrubbing

| Question | Decision |
|---|---|
| Pruning under a restore | The restoring nodes renew a hold in the location. It expires by the age of a backup, like the retention, so no two clocks are compared |
| Where a restore records its progress | In each partition's log, after the rows. A file of the command or an object in the location would outlive a loss of those rows |
| Repair of a damaged archive block | The node's whole store is refilled, as for any corruption. A share cannot be fetched, since replicas have different files |
| When | No request needs the block yet, so stopping at once could turn one bad block into a lost majority. The node waits for two other fit voters in each group, and nodes wait for different times |
