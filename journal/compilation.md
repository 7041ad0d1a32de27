# The time until a node's code is compiled

## Problem

On two cores, the optimizing compiler (C2) took 30 to 40% of a core for the first minutes of `long` traffic, although the node had its AOT cache and
its warm-up. Ack p99 was near 1 s meanwhile. Short benchmarks also measured that period, and not the code.

**I expected deoptimization, and it was the queue.** In 84 s a node compiled 2,461 methods with C2, and 87 of them hit a trap. The compiler finished about 30
a second, and was never idle. Until its turn, a method runs the first compiler's code. Three things made that long:

| Cause | Effect |
|---|---|
| The training had 4 s of `short` load | Sealing, loops and archiving had no profile. The JVM also stops profiling while C2 has a queue, which was the whole training |
| With a cache, a method that was not compiled by C2 in the training needs 250 times as many calls before it is profiled | The last methods arrive minutes later |
| C2 inlines the same protobuf code into hundreds of methods | The hundred largest compilations took half of its time |

## Changes

| Change | Commit |
|---|---|
| The training runs `short`, `long` and `webhook` for 15 s. Only one node records, with more compiler threads, and always profiles | d3b449b0 |
| `-XX:Tier2ProfileDelayFactor=1`, which was not measured apart from the training | d3b449b0 |
| `-XX:FreqInlineSize=100 -XX:InlineSmallCode=1000` | d3b449b0 |
| Half of the warm-up's runs are long | deb0191b |

All runs had three nodes of two cores on an otherwise idle VM of 32 AMD EPYC cores. No answer was wrong.

### Training and inlining

Each row is one run of 25,000 `long` sends/s on 10,000 runs. Starting the runs had already loaded the nodes for 19 to 29 s. The training of these runs took 20 s.

| | Ack p99 in seconds 1 to 4, ms | Refused | After 20 s: µs a send; of which C2 |
|---|---|---|---|
| No cache | 368, 454, 602, 321 | 11,236 | 177; 37 |
| The earlier training | 397, 434, 471, 409 | 7,493 | 179; 35 |
| The same, measured after 70 s | 252, 292, 352, 272 | 0 | 138; 2 |
| The new training and the delay factor | 159, 162, 152, 132 | 0 | 168; 28 |
| **And less inlining** | 74, 36, 36, 52 | 0 | 156; 7 |
| Instead, no inlining of protobuf's streams, `mergeFrom`, `writeTo`, `getSerializedSize` and `buildPartial` | 206, 401, 522, 618 | 31,712 | 198; 31 |

[An earlier entry](turns.md#not-kept) rejected less inlining, because the warm loop took 7 to 8% more. So both alternated, with 4,000 runs and the same cache, and
were measured after 55 s:

| | Default inlining | **Less** |
|---|---|---|
| Seconds of those 55 with ack p99 above 50 ms | 52, 37, 27 | 4, 3, 1 |
| Refused | 134,554; 74,460; 34,887 | 0, 0, 0 |
| µs a send | 161, 148, 139 | 135, 131, 137 |
| Without C2 | 146, 138, 127 | 132, 128, 135 |

The default was still compiling, so a node that has run for an hour may be a few percent faster with it. That was not measured. The cache was trained with less
inlining, which may also be against the default.

### From the first send

Preloaded nodes were restarted, had 11 s for their warm-up, and then got 15,000 `long` sends/s for 25 s. The workers and the generator were cold too.

```sh
# With "sleep 11" after start_workers in the script.
PRELOAD=1 WORKER_CORES="6-9 10-13" BENCH_CORES=16-23 scripts/bench-local --workload long --runs 10000 \
  --closed-runs 0 --preload-time 1s --rate 15000 --warmup 0s --duration 25s --check-every 50
```

| | Before (c12148ae) | All changes but long runs in the warm-up | **All changes** |
|---|---|---|---|
| Seconds with ack p99 above 50 ms | 25; 23 | 6 | 8; 4; 5 |
| Ack p99 of the whole run, ms | 995; 827 | 354 | 250; 274; 319 |
| Refused | 30,683; 22,771 | 0 | 0; 0; 0 |
| µs a send; of which C2 | 420, 405; 156, 174 | 267; 76 | 271, 250, 251; 77, 69, 69 |

The long runs of the warm-up gain about 6% in two of three runs, against one run without them, which is not beyond the noise.

**The target, the limits from the first second, is missed by 4 to 8 s.** C2 still needs about 9 s on each node after its warm-up of 10. How much of those
seconds is due to the cold workers and generator is unknown. JDK 25 cannot store compiled code in the cache.

## Costs

`make build` on 32 cores takes 68 s, against 66 or 67 s before and 56 s for 0.3.0; in each pair the earlier commit also downloaded the dependencies. A training of 20 s took 73 s on four busy cores.
A slow machine trains fewer methods. Neither reads from disk nor backups are in the training.

[cold-nodes.md](cold-nodes.md) continues this with traffic that the cache was not trained on.
