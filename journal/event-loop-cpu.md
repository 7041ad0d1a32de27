# The event loop's CPU for a send

A `short` send took 48 to 60 µs on the event loops of three nodes. The goal was 22 µs, since a node
has one loop and 80,000 sends/s need less than 30. **It is missed: the loops now take 34 to 41 µs.**

All figures come from a 32-vCPU AMD EPYC VM whose other cores were busy. Equal builds differed by up
to 20% from one minute to the next, so two builds ran side by side where the cores allowed it.

## The machine

| Operation | Time |
|---|---|
| A dependent load within 512 KB | 5 to 7 ns |
| The same beyond the 1 MB of a core's L2 cache; the shared L3 made no difference | 120 to 220 ns |
| Allocating 64 bytes | 5 ns |
| In a hot loop: parsing a commit; decoding a record; encoding it | 0.4; 0.4; 0.85 µs |

So parsing a whole message costs as much as three cache misses. In a node, the same operations took
twice as long as in the hot loop. The VM has no performance counters, so cache misses are an inference.

**Whatever waits for a linger or a round trip leaves the cache.** I expected that keeping parsed commands
and decoded runs would save work. Reading their objects back cost more than parsing one array again.

## Changes

One node without replication, `bench --runs 100000 --steady-state --rate 20000 --check-after 3s`. Each row
is one run, and includes the rows above it.

| Change | Commit | Loop, µs a send |
|---|---|---|
| None | | 38.5 |
| Only the last used run stays decoded; all others are one array | fdbd539 | 36.9 |
| A live task is built right after its command, and responses and tasks are serialized at once | fdbd539 | 35.9 |
| A command is encoded into its log entry on arrival, and parsed from there when it is applied | fdbd539 | 35.1 |
| The record log's cached reads move onto the loop | | 42.0 to 42.3 |
| The runs of the next commands are prefetched; a short run is purged unread; tasks copy stored entries | 999177e | 32.3, with 6.4 for reads |
| Transparent huge pages | 82d824f | 30.9 |
| No second parse for a run without items; log records are serialized on the log's thread; ASCII validation | 82d824f | Within the noise |

f6358c4 moved dense reads off the loop again, to one thread that makes one pass over them.

## The flat record lost

78e71d8 decoded a record into flat fields with a hand-written codec, and d550be5 removed it.

| Codec | Loop, µs: flat; protobuf | The codec's share of the loop |
|---|---|---|
| On protobuf's streams | 36.0; 34.6 | 13.1%; 13.8% |
| One pass, branchless varints | 32.4; 32.2 | 11.3%; 14.2%, but commands and tasks took 3% more |

The time is in the first touch of the record's bytes and in copying them, which any layout pays. A record
that is changed in place was not built: a checkpoint's thread reads the same array.

## What remains

Three nodes of two cores, 300,000 runs, 50,000 sends/s, with the record log, at f6358c4. The servers took
79 µs a send: loops 41, store writes 19, reads 9, log 4, compiler 3, collector 2.

| Share of the loop | Work |
|---|---|
| 13% | Decoding and encoding records |
| 9% | The state machine |
| 13% | Building and assigning tasks |
| 8% | Parsing commands, twice |
| 13% | Validating, admitting and encoding commands |
| 6% | Callbacks and responses |
| 5% | Finished reads: the benchmark's queries, and purges |
| 16% | Sockets and frames |
| 4% | Checkpoints |
| 2% | Compressing log entries |

No method has more than 5% of its own. A `short` send is about three operations: itself, its task's commit,
and a share of its run's start, first commit, query and purge. The loops still allocate about 35 KB for
them, and a young collection copies 20 MB in 5 to 17 ms every 0.7 s.

## The sustained rate

Commit c1d1e4e with the AOT cache, on three nodes of two cores. The generator and each of two workers had two
cores. These are all runs of that commit, in order; each needs about 30 GB of disk.

```sh
NODE_OPTIONS="--run-retention 2m --history-retention 2m" scripts/bench-local --runs 5000000 \
  --steady-state --rate 50000 --warmup 140s --duration 300s --check-after 3s --run-retention 2m
```

| Sends/s | Refused | Ack p50, p99, ms | Seconds with p99 over 50 ms | Server µs a send | Wrong answers |
|---|---|---|---|---|---|
| **50,000** | 0 | 8.9, 44 | 33 | 69 | 0 |
| 60,000 | 0 | 12.7, 55 | 66 | 66 | 0 |
| 56,000 | 1.8% | 14.6, 247 | 102 | 72 | 0 |

Only the first run is sustained. The third refused sends in three episodes, whose cause was not recorded. Its
generator and workers also took a tenth more CPU a send than in the second, which points to the shared host.
In every run, each node had one full collection of 99 to 179 ms. It promotes about 2 MB/s, of objects that were
not identified.

The load generator is no limit. Against five nodes at 6784fa8, it made 80,063 sends/s for 30 s with 1.2 cores,
and two workers handled them with 1.55.

## Not kept

| Change | Result |
|---|---|
| Allocation prefetch flags of the JVM | No change |
| The loop on one of the two cores, and all other threads on the second | The loop's CPU and run-queue time fell from 44.4 to 39.5 µs. It would confine compaction and catch-up to one core |
| Only the store, read and log threads on the second core | From 42.9 to 40.9 µs, and no change in latency |
| Also the compiler threads, in six alternations at 55,000 sends/s | From 41.6 to 40.4 µs: too little for code that serves only nodes of two cores |
| `-XX:InlineSmallCode=5000 -XX:FreqInlineSize=500` | 41.7 against 40.6 µs |
| No AOT cache, after 90 s | 35.2 against 35.4 µs |
| `SCHED_BATCH` for store, read and scan threads | No change |
