# The latency tail on two cores

## Problem

Three nodes of two cores held 40,000 sends/s with a third of their CPU idle, yet ack p99 was 58 to
270 ms against a target of 50. I had blamed compaction on the disk that also takes the fsyncs,
because the tail shrank in tmpfs. That guess was mostly wrong.

A node's threads used these shares of a core: event loop 59%, store writes 24%, flushes 20%, cold
reads 20%, compaction 10%, log 8%. The loop was preempted 250 times a second. Store writes and
flushes come in bursts, and while both run, a fair scheduler gives the loop half a core, which is
less than it needs. Young collections copied 17 to 29 MB, of which 16 MiB was the run cache.

## Options

One run each, in this order, on an idle 32-vCPU machine at 8770083, with the first command of
[Performance of 0.1.0](performance-0.1.0.md). "Nice" is 5 for store writes, and 8 for flushes, log file
preparation, the C2 compiler and concurrent collector threads.

| Variant | CPU µs | Ack p50 / p99 / p99.9, ms | Young pauses, ms |
|---|---|---|---|
| Defaults | 108 | 17 / 102 / 133 | 6 to 34 |
| Defaults | 118 | 23 / 201 / 240 | 7 to 24 |
| Nice | 109 | 14 / 38 / 77 | 7 to 52 |
| Nice, 2 MiB run cache | 95 | 12 / 32 / 54 | 2 to 15 |
| Nice, ZGC | 106 | 14 / 38 / 63 | |
| Nice, generational Shenandoah | 114 | 15 / 87 / 126 | under 1 |
| Nice, 2 MiB, 1 partition a node | 99 | 12 / 29 / 37 | 2 to 14 |
| Nice, 2 MiB, 16 partitions a node | 102 | 13 / 32 / 51 | 2 to 8 |
| Defaults | 94 | 12 / 57 / 132 | 6 to 29 |
| Nice, 2 MiB | 96 | 12 / 32 / 63 | 2 to 11 |

The first two runs waited for the host's CPUs, so the ninth is the fair reference.

## Decision

- **Lower the priority of store writes and flushes.** They are delayed only while the loop wants the
  core, and the limit on dirty bytes stops the loop if they fall behind. The compiler keeps its
  priority, because a cold node needs it most when it is saturated.
- **A run cache of 2 MiB.** A run that is in use, or changed in the last checkpoint interval, is
  pinned outside that limit. The rest of a cold population is never hit, and each young collection
  copied it.
- **Four partitions a node stay.** One to sixteen differ by less than the noise, and one leaves
  nothing to balance.

`Thread.setPriority` needs `-XX:ThreadPriorityPolicy=1`, which warns on every start without root and
does not reach RocksDB's threads. The node calls `setpriority` itself.

## Turns in an acknowledgement

A send waits for four turns: to be proposed, for the follower's write, for the follower's reply, and
to be applied. From five nodes on, a follower mostly leads nothing that its leader follows, so its
turn has only that reply for the leader. It now sends the reply when the fsync ends. On a link that
also carries appends, that would double the packets, so there it still waits.

Six one-core nodes at 7,000 sends/s, with `--max-linger 9ms` to get the 3 ms of full load, alternating
on a machine whose other load grew from pair to pair:

| Server cores in use | Ack p50 / p99 before, ms | After |
|---|---|---|
| 2.9 | 8.5 / 18.2 | 6.8 / 15.2 |
| 4.8 | 12.7 / 28.5 | 11.9 / 27.5 |
| 5.8, saturated | 18.1 / 36.1 | 18.8 / 39.2 |

It saves about half a linger while nodes have idle time, and nothing otherwise. Starting the follower's
write on arrival would save about as much again, for twice the fsyncs, and was not built.

## A benchmark that became too short

After the store began to compact level 0 only every 29 to 36 flushes, the 35 s benchmark no longer
contained a large compaction. At 3bf0d6d it gave 74 to 85 µs and an ack p99 of 24 to 29 ms, while two
runs of 165 s with 2.2M runs gave 105 and 94 µs, and 101 and 41 ms. The docs give both.

## A limit that was hidden

Accepting 128 connections in one poll, instead of one, made `InvalidInputTest` fail under load. The
node ran out of heap: the scan thread loaded a 1 MiB payload for each of 300 reads before the loop had
answered any. Admission counted reads, not their bytes. With a 256 MiB heap and 300 or 1,000 such
connections, four of four nodes exited. With at most 16 queries between the store and their answer
(3bf0d6d), none of four did.
