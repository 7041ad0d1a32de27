# The cost of a task, on the node and on the worker

## Problem

`long-plain` at 10,000 sends/s cost the servers 182 to 201 µs a send in 0.3.0 and 256 to 280 in 0.4.0, and the workers 418 to 503 and 611 to 630.
The targets were 150 and 400 µs, a send-to-handler p99 of 100 ms, and 25 µs for the workers of `long`.

**The latency target is met, and the three CPU targets are missed.** Workers cost about a tenth less than before this work, and the servers the same.

## Result

Two comparisons ran on an otherwise idle machine of 32 AMD EPYC vCPUs, each alternating three times. No send was refused or answered wrongly.

```sh
WORKER_CORES="6-10 11-15" BENCH_CORES=16-19 scripts/bench-local --workload long-plain --runs 10000 --rate 10000 --warmup 25s --duration 15s
```

| | 0.3.0 | 5b8f2ff7 | c153bd4e, before this work | 619b7a20 |
|---|---|---|---|---|
| Warm-up; duration | 22 s; 12 s | 22 s; 12 s | 25 s; 15 s | 25 s; 15 s |
| Servers, µs a send | 269, 234, 202 | 223, 239, 253 | 237, 270, 218 | 240, 260, 220 |
| The same without compilers | 223, 206, 181 | 205, 220, 233 | 223, 251, 202 | 222, 239, 204 |
| Workers, µs a send | 547, 504, 459 | 453, 465, 508 | 510, 583, 477 | 479, 490, 423 |
| Ack p50; p99, ms (worst run) | 10; 21 | 10; 19 | 11; 25 | 10; 19 |
| Send-to-handler p99, ms | 1,032, 30, 27 | 29, 33, 32 | 33, 42, 29 | 33, 30, 29 |

The speed of that machine drifts by a fifth between runs, for all threads alike. The ratio of workers to servers does not: it was 2.15 to 2.19 before,
and 1.88 to 2.00 after. 5b8f2ff7 has the first three changes below. 619b7a20 has all of them, and other changes to the servers.

## Why 0.4.0 was slower than 0.3.0

| Cause | Evidence | Now |
|---|---|---|
| The workers' codec had one lock, so handlers fell behind | [Its entry](bugs/overload-01-buffer-pool-lock.md) | Fixed before this work |
| A backlog makes the servers dearer, since unread events are rewritten with their record | The store threads wrote 21 KB a send while workers lagged, and 14 KB otherwise | Gone with the lag |
| Closed runs are archived: their groups are read, compressed again and indexed | The threads `flush`, `search`, `store` and RocksDB's take about 11 µs more than in 0.3.0 | Remains |

The loop shows no regression that exceeds the drift: 116 to 140 µs in 0.3.0, and 127 to 148 in 5b8f2ff7. I had expected one in the reads of groups or in dispatch.

## Where the time goes

Server threads are from the last run of 619b7a20. The shares within a thread come from profiles on a shared, heavily loaded machine.

| Servers | µs a send | Limit |
|---|---|---|
| Reading a task's groups, on the prefetch threads | 19 | |
| Building, framing and sending it, with the answers in the same frames: 10 to 18% of the loop | 13 to 23 | 22 for both rows |
| The rest of the loop: commands, sealing, records, replication | 105 to 115 | 24 for this and the next row |
| Store, log, archive | 54 | |
| Compilers and collector | 18 | |

The limits are those of [the first estimate](long-run-cost.md#roofline). So the task is within twice its limit, and free tasks would not bring the servers to 150 µs.
In a storm of 250,000 timeouts, dispatch took about a sixth of the loop and 6% of the nodes, and the workers used a fifth of their cores. Neither dispatch
nor credits limited it, so both are unchanged.

| Worker, after the changes | Share |
|---|---|
| Decoding the JSON of about 50 events; about 60% of that is Jackson's tokenizer | 46% |
| LZ4 in Java | 12% |
| Protobuf's parser, for the entries | 11% |
| The handler's own hashing | 6% |
| Matching calls with entries, and step results | 10% |
| The loop, the pool, the collector and the compiler | 14% |

Cores compute, and nothing waits: the median send reaches its handler 5 ms after its acknowledgement.

A task of `long` took 56 µs under the profiler: 9 for the event's JSON, 8 to decode, encode and check the loop's state, 14 on the loop, 4 in the pool, and no
other part above 3. The handler's part takes 15 to 17 µs when it is repeated on one thread, against 37 in a worker, probably because its caches are cold.

## Changes

A driver replayed recorded tasks with several builds in one JVM, in alternating slices of 15 ms. The machine was shared, so allocation is the reliable figure.

| Change | Commit | Its own gain |
|---|---|---|
| Appending a commit to a history decodes no block | 5b8f2ff7 | While workers lagged, the loop decoded whole histories for 29 of 500 µs, and retained them for the collector |
| A task names its unread events, so the handler blocks and is not replayed again | 5b8f2ff7, 3c00bcb8 | In that profile, about 60% of the history was replayed twice. Not timed by itself; without a backlog I estimate 2 to 4% |
| A complete record bypasses Jackson's argument buffer | 9a9bef93, 83ee1bd3 | 465 to 426 KB a replay, and 3 to 6% of its time |
| Payloads are decoded inside their block; booleans and integers need no parser; a page finds the entries of its current block without a search | 5741408a | 426 to 337 KB, and 6 to 7%. The first of the three was undone, see below |
| An announcement finds its step by binary search | 309315b3 | A replay of 5,001 parallel at-most-once steps was quadratic, which was three quarters of the loop's time in `QuotaParkingTest` |

| Other shapes, c153bd4e against 5741408a | KB a task | Fastest slice, µs |
|---|---|---|
| The benchmark's plain loop | 465 to 337 | 379 to 332 |
| Its recorded loop | 21 to 17 | 17 to 15 |
| Events of 50 KB | 1,321 to 955 | 1,450 to 1,358 |
| Classes with public fields | 593 to 505 | 476 to 427 |
| Untyped maps | 601 to 550 | 455 to 412 |
| 150 events of 40 bytes, with strings as results | 631 to 603 | 362 to 338 |
| Records with times, decimals and enums | 124 to 118 | 110 to 99 |

The first hint was one flag for any unread event. A run that never reads some name would then have blocked at every wait, and bypassed
[the admission of the cache](traffic-mixes.md).

**Payloads are copied out of their block again,** because [some Jackson releases read past a range](bugs/replay-reads-past-utf16-event.md). All figures of this entry for 5741408a and 619b7a20
include the decoding in place, so they overstate what remains. A replay now allocates each payload once more. I did not measure the three parts of that commit separately, or the result without the first.

## Tried without gain, or not built

| Idea | Result |
|---|---|
| lz4-java's decoder for `ByteBuffer`s, which I expected to copy eight bytes at once | No gain: 378 against 366 µs a replay |
| Fewer handler threads for a batch of short tasks | A worker of `long` took 51 to 55 µs on one core and 59 to 73 on six, alternating in one process. That bounds the gain at a sixth, and a later wake-up would delay steps that block. Not built |
| Blocking by a run's recent rate of events | About 1% of this workload's replays, by calculation. Not built |
| Native LZ4 where it is on the class path | It would speed up the benchmark's worker, but no application, whose jars omit the library. Not built |
| A JSON reader and an LZ4 decoder of our own | They are what stands between 450 and about 300 µs (estimated). The reader would cover only records of strings and integers, and both would replace well-kept libraries. Not built |

## Python

The fixes of 0.5.0 had made a step a fifth dearer, and an event with its task 30 to 60%.

| Work on one thread with a mock sidecar, µs | 0.4.0 | Before | After a3467613 |
|---|---|---|---|
| A step | 74 to 78 | 86 to 95 | 66 to 75 |
| An event and its step | 90 to 95 | 119 to 124 | 102 to 104 |

Real workers alternated three times on the shared machine, before that commit:

| CPU of the Python process, µs | An event and its step | Of which in the kernel |
|---|---|---|
| 0.4.0 | 1,423 to 1,643 | 289 to 405 |
| A thread for each task | 2,036 to 2,232 | 555 to 601 |
| The same code with reused threads | 1,654 to 1,747 | 312 to 381 |
| `_thread.start_new_thread` in place of the pool | 1,886 to 2,083 | 532 to 648 |

So two thirds of an event's regression is its new thread, and **that part remains**. It keeps the promise that no `threading.local` value passes between runs.
The lower-level start saves about 7%, but hides threads from tracers and from `threading`.
