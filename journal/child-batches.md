# Batches of children

## Problem

Each `startChild` takes a commit, a delivery, a recorded answer and a task, and each `awaitResult` a
commit. At 7311692, a fan-out and fan-in of 10,000 children took 70 s.

## Options

| Option | Verdict |
|---|---|
| `startChild` returns before its answer | Not built. It could no longer throw for an existing run ID |
| Several open history entries | Not built. Tasks, reads and the outbox rely on there being at most one |
| One open entry with up to 256 starts, which becomes one ordinary entry each | Chosen. Readers and replays see nothing new |

The answers that a batch has are recorded even if others are missing. Otherwise an unavailable partition
would make the outbox repeat the other starts, possibly until those children were purged and started again.

`awaitResults` uses ordinary batch waits. A wait records its names, so naming 256 children each time
would record about 128 names a child when they close one by one. Each wait therefore names twice as many
children as the last one read.

## Measurements

At 02e94da, with three nodes and one worker on a 32-core machine with a load of 28 from other work. The
two forms alternated, and every result was checked.

| Form | Children | Seconds |
|---|---|---|
| `startChildren` and `awaitResults` | 10,000 | 6.5 on the cold cluster, then 3.2, 2.5 and 2.3 |
| `startChild` and `awaitResult` | 1,000 | 13.5, 11.3 and 9.4 |
