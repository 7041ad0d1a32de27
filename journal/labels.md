# Labels and search

## The problem

Finding "customer X, waiting for customs" meant listing all runs and describing each: 30 s among 84,000.
The target is a first page in under a second among 20M runs, also with one common and one rare label, and a
search that never lags behind a read. **It is met while the index is in the page cache, and missed by up to
2.5 times when it is not.**

## The index

| Option | Decision |
|---|---|
| An asynchronous index, or one partitioned by label | Rejected: it lags, or needs a transaction across partitions |
| Label, then slot: one seek for each partition | Not built. Splits, snapshots and the deletion of a replica rely on each table being one key range for each partition |
| Slot, label, run ID | Not built. A common label with a rare status would read every record |
| Slot, label, and then the `LISTING` key | Chosen. One scan serves both tables, status, workflow and start time are seeks, and several labels intersect in key order. A change of status rewrites each row |

The intersection seeks each label to the position of the previous one. It needs no statistics: the label
that a slot last lacked is tried first, so a common label costs nothing in the slots without the rare one.
The statuses of a slot share one cursor, so each reads ahead, from 4 keys doubling to 256. The earlier scan
made a seek for every key, which a count of millions cannot afford.

`waitingFor` has no index. Each wait of each run would rewrite a row, on the path of a send.

A query waits for a checkpoint, about 15 ms under load, so partitions in sequence would add up those waits.
`RunSearch` reads 128 slots, estimates from them how many fill the page, and reads those in concurrent ranges.
Its queries have a kind of their own, because a leader of 0.3.0 would ignore a new field and answer with all runs.

## Labels are not history entries

As markers, labels would need a version for each added call, and a loop's record would have to carry them.
They are a field of the commit instead, like the status value. The handler then cannot know the number of labels,
since a replay skips iterations, so the node enforces the limit. Refusing the commit would repeat its step, and
ignoring the label would be silent. The node therefore keeps the entries before the first change and parks the run.
The price is that the history does not tell which labels a run had at an earlier position.

## Measurements

Three nodes of four cores on one AMD EPYC machine and one disk, with 12 partitions, under `scripts/bench-local`
with `PRELOAD=1 --closed-runs 0 --payload-size 16`. The preloader was patched to give each run three labels: a unique
`order`, a `customer` with 200 runs, and a `region` with 90% or 10% of them. 1M runs had 10,000 sends/s. 20M had 5,000,
and `NODE_MEMORY=2G`. Times are ms of `curl`, for pages of 100, over 1 to 5 requests. "Cold" is the first request after a start, or
after the store's SST files were dropped from the page cache.

| Request | 1M, one thread | 20M, one thread | 20M, search threads | The same, cold |
|---|---|---|---|---|
| One match | 202 to 313 | 245 to 314; cold 2,582 | 206 to 283 | 2,512 |
| No match | 131 to 138 | 286 to 316 | 224 to 292 | 1,815 |
| A customer | 145 to 186 | 259 to 371 | 337 to 384 | 2,185 |
| A region | 14 to 18 | 17 to 21 | 39 to 43 | 77 |
| A region and one order | 133 to 162 | 256 to 283 | 239 to 277 | 1,791 |
| A region and a customer | 139 to 178 | 295 to 379 | 208 to 213 | 1,859 |
| A customer, waiting for customs | 129 to 151 | 243 to 429 | 196 to 222 | 1,271 |
| A region, parked: no match | 218 to 236 | 437 to 514; first 2,325 | 285 | 2,306 |
| Both regions: no match | 2,423 | | 12,683 for an empty page | |
| Count of a customer | 138 to 181 | 255 to 268 | 172 to 174 | 1,308 |
| Count of 10% | 223 to 295 | 1,307 to 1,587 | 1,096 to 1,255 | |
| Count of 90% | 745 | 5,937 | 8,018 | |
| Count of all | 1,188 | 8,359 | 7,388 | |
| Count of 10%, waiting for customs | 653 | Unfinished after 58,000 | | |

Through the SDK among 1M, as medians: a start takes 8.3 ms without labels, 8.3 with three, and 8.2 with 16 of 1 KiB. A `script`
run takes 22 ms, and 20 with `setLabel`. Listing a customer takes 193 ms and counting one 160. The CLI takes 882 and 750 ms, with its start.

No send was refused during the searches. With one thread, the mean of each second's p99 of sends was 20 ms during them and 26
before, among 20M. With the search threads it was 89 and 70, on a host that withheld 258 s of CPU in that run.

Three labels on every run cost these µs of server CPU for each send, at 10,000 sends/s to 300,000 `short` runs with `--no-replace`, in three alternating runs:

| Threads | Without labels | With labels |
|---|---|---|
| Event loop | 93, 98, 113 | 106, 140, 105 |
| Store | 15, 15, 16 | 20, 23, 19 |
| RocksDB flushes and compactions | 0.5, 0.5, 0.6 | 9.6, 8.3, 7.4 |

A run without labels pays one comparison for each change, which was not measured.

## A wrong guess: more threads for the cold index

The first version (5a8a6016) scanned one page at a time on the node's scan thread. I took its 2.6 s for the
latency of 5,461 sequential reads on each node, and gave listings eight threads, of which a 2 GiB node's read budget
admits four. That gained little: 1.3 to 2.5 s, though on a contended host. The probable limit is the one disk, which
serves at least 16,384 reads for three nodes; I did not confirm that. The threads stay because they keep listings away from
the scans that timeouts wait for.

Only fewer reads can meet the target on a cold index. Either a Bloom filter on slot and label answers for the empty
slots, or the store orders these rows by label within groups of slots, and filters the two boundary groups of a partition when it copies or deletes one.

## The checker

In the `labels` scenario a run's stage only increases, so every answer is a lower bound for each later read, search and count.
With the wait for the checkpoint removed, 20 of 20 seeds fail.

The scenario also found that concurrent counts could starve each other, in about one seed in ten. Each sent its 32 queries at
once and ended at the first overload, so on a node that admits few queries none finished. A count now starts with one query,
grows with each answer, and after an overload continues with one that the client repeats. The counts above were timed before
that change, which adds about two rounds of queries.
