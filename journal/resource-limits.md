# Resource limits

## The problem

Limits counted items, and some were never released. On 7311692, with a 256 MB heap and 1,024 descriptors,
`ResourceLimitsTest` ran a node out of heap with one history read and with 250 large runs, and out of
descriptors with idle connections. `NearlyFullDiskTest` showed a store that never shrank.

## The read budget

The size of a read is unknown until it is done. These options were weighed, not measured:

| Option | Verdict |
|---|---|
| Reserve the worst case | Several megabytes a read would allow only a few small tasks at once |
| An exact bound from the run record | Each operation would need its own formula |
| One queue for all reads | Timers would wait behind queries, and a delivery holds bytes while it waits for a command |
| An estimate that grows on the reading thread, with a share per purpose | Chosen. A read that cannot grow drops everything and waits for twice the size |

A log entry cannot wait for the budget, so a commit with a large outcome waits before it is proposed.
Run records are not charged. The cost for throughput was not measured.

## Disk space

RocksDB compacts and the log is truncated only after writes, which a nearly full node refuses. It now
flushes every 4 s and compacts the families with deletions. Doing so at all times was rejected, because
steady purges would cause continuous compactions.

## Limits drawn from the seed

A retry whose time equalled a storm's deadline was handed to the storm queue, whose scan starts after
the retry's index entry. The guess that small limits alone would find that was wrong: with the fix
reverted, 1,200 `storm` seeds passed. `blocked-log` finds it in 4 of its first 33 seeds.

Small queues also showed that due entries beyond the heap's capacity waited for the periodic checkpoint:
341 ms in a seed without faults. The queue now requests one.

Two failures were in the checks. The idle check ignored the log that a leader keeps for a lost voter.
`busy-completion` missed its 250 ms limit with a log backlog of 922 bytes, so it uses production limits.
