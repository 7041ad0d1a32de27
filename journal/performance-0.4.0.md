# Performance of 0.4.0

The archive, the several loops and the new worker credits had mostly been measured on busy machines, and goodput under overload seemed to have
fallen. These runs had a VM of 32 AMD EPYC cores to themselves, one cluster at a time. [Performance](../docs/performance.md) has the commands.
No answer was wrong. "Host wait" is the time that the VM's CPUs waited for the host's during the whole run.

## Against 0.3.0

b9cf1b68 and 8ba5bac5 ran `long` in this order, each with its own generator and workers. The cluster was not aged.

| Build | Host wait, s | 25,000/s: server µs | Worker µs | Ack p99, ms | Handler p99, ms | Refused | Bytes written a send | 70,000/s: acknowledged/s | Ack p99, ms | Handler p99, ms |
|---|---|---|---|---|---|---|---|---|---|---|
| 0.3.0 | 14.0 | 134.6 | 48.3 | 32.8 | 45.8 | 0 | 8,804 | 30,052 | 1,028 | 3,768 |
| 0.4.0 | 49.5 | 189.0 | 70.4 | 268.3 | 921.6 | 3,299 | 9,918 | 34,276 | 406 | 2,818 |
| 0.3.0 | 1.4 | 111.9 | 38.9 | 23.0 | 30.0 | 0 | 8,843 | 44,704 | 696 | 1,253 |
| 0.4.0 | 0.3 | 142.9 | 46.6 | 29.7 | 47.6 | 0 | 9,601 | 40,029 | 375 | 1,974 |
| 0.3.0 | 0.5 | 124.7 | 42.0 | 26.0 | 33.3 | 0 | 8,880 | 52,341 | 440 | 1,122 |
| 0.4.0 | 0.5 | 137.2 | 46.6 | 26.9 | 45.8 | 0 | 10,405 | 44,225 | 297 | 1,565 |

**Every run of 0.4.0 took more server CPU than every run of 0.3.0,** and the medians differ by 15%. The compiler still took 21, 12 and 11 µs
in 0.4.0; the report of 0.3.0 has no such row. The median goodput under overload is 10% lower, but inside the range of 0.3.0, and the phase
lasted only 8 s. These runs do not show which commit causes either difference.

## Aged

e3005e08 ran with the default settings, first at 20,000 sends/s. 30,000 was to follow if that was sustained, and 14,000 otherwise.

| Sends/s | Host wait, s | Refused | Ack p99; p99.9, ms | Handler p99; p99.9, ms | Server µs | Node loop | I/O loop | Jobs | `mailrun-flush` | Prefetch | Store | Log | Compaction |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 20,000 | 51.1 | 5,319 | 147; 342 | 260; 3,031 | 232 | 58 | 25 | 15 | 36 | 21 | 27 | 10 | 23 |
| 14,000 | 2.4 | 0 | 25; 40 | 44; 111 | 235 | 71 | 32 | 18 | 8 | 21 | 27 | 13 | 28 |

At 20,000/s the nodes used 4.6 of their six cores. One run cannot tell whether the host or the nodes caused that miss. At 14,000/s,
18 progress lines of the warm-up showed refusals. [Before the archive](aged-benchmark.md#profile), a send took 258 µs at 10,000/s,
and no higher rate was tried.

## Aged, before and after the work on compilation and the store

99a4db26 and 6147d15f alternated at 14,000 `long` sends/s, with 45 s of warm-up and 90 s measured, `--preload-time 50s` and both AOT caches. No answer was wrong.
The host withheld much CPU, unevenly, so **these runs show no gain beyond their ranges**. The first pair had equal waits.

| Build | Host wait, s | Server µs | Ack p99, ms | Refused | KB written; read a send | Every aged condition |
|---|---|---|---|---|---|---|
| Before | 758 | 390 | 672 | 111,637 | 17.7; 5.4 | No |
| After | 750 | 268 | 150 | 0 | 12.6; 5.2 | No |
| Before | 579 | 481 | 901 | 421,548 | 20.2; 6.1 | Yes |
| After | 1,050 | 363 | 897 | 197,323 | 16.7; 9.8 | No |
| Before | 489 | 353 | 485 | 22,007 | 15.7; 4.7 | No |
| After | 116 | 207 | 22 | 0 | 12.3; 4.9 | Yes |

The condition that failed was `retentionKeepsUp`, probably because the preload outlasted its window. Every run refused over 100,000 sends in its warm-up,
so the quicker start of [compilation](compilation.md) does not hold for an aged cluster with a cold page cache on such a host.

## `webhook` and `long-plain` against 0.3.0

b9cf1b68 and 66f4ac69 alternated three times on one VM, each after `make build`, with its own generator and workers. The clusters were not aged, and no answer was wrong.
The two workloads ran side by side, on separate cores and one disk; `long-plain` started 20 s later. The host waits were 20, 1 and 3 s for 0.3.0, and 1, 1 and 21 s for 0.4.0,
where they include the runs of the next two sections.

```sh
export NODE_OPTIONS="--run-retention 30s --history-retention 30s"
bench="scripts/bench-local --runs 10000 --warmup 35s --run-retention 30s --check-after 3s --json"
surge="--duration 20s --split-at 12s --surge-at 12s --surge-duration 8s"
WORKER_CORES="6-7 8-9" BENCH_CORES=10-13 $bench $surge --workload webhook --rate 18000 --surge-rate 45000 --http-threads 4 &
sleep 20
BASE_PORT=18420 NODE_CORES="16-17 18-19 20-21" WORKER_CORES="22-26 27-31" BENCH_CORES=14-15 \
  $bench $surge --workload long-plain --rate 10000 --surge-rate 35000
```

Goodput counts the acknowledgements that arrived during the 8 s of the surge. The report's `part2.ackedPerSecond` also counts later ones, so it overstates `webhook`:
28,900 to 32,900 for 0.3.0, and 31,300 to 35,400 for 0.4.0.

| `webhook` | 0.3.0 | 0.4.0 |
|---|---|---|
| At 18,000/s: server µs a send | 232, 217, 218 | 245, 240, 255 |
| Worker µs a send | 78, 60, 60 | 63, 66, 72 |
| Ack p99, ms | 457, 195, 508 | 59, 39, 130 |
| Send-to-handler p99, ms | 1,917; 508; 852 | 86, 58, 207 |
| Refused | 2,159; 0; 1,520 | 0, 0, 0 |
| At 45,000/s: goodput a second | 19,900; 18,100; 22,500 | 25,000; 27,700; 23,000 |
| Ack p99, s | 4.8, 6.6, 3.8 | 3.6, 2.4, 2.9 |
| Refused | 45,107; 29,227; 43,701 | 64,463; 83,828; 81,516 |
| Skipped by the generator | 74,744; 98,858; 52,944 | 11,313; 0; 28,088 |

By the medians, 0.4.0 has 26% more goodput and takes 12% more server CPU. I expected 0.3.0 to carry 18,000/s, but it refused up to 1% in two runs. **The target of 40,000/s is missed.**

| `long-plain` | 0.3.0 | 0.4.0 |
|---|---|---|
| At 10,000/s: server µs a send | 240, 263, 211 | 273, 280, 292 |
| Worker µs a send | 559, 545, 472 | 578, 565, 606 |
| Ack p99, ms | 21, 22, 27 | 44, 62, 62 |
| Send-to-handler p50, ms | 17, 17, 16 | **1,188; 930; 1,196** |
| Send-to-handler p99, ms | 383, 35, 34 | **5,636; 4,653; 5,931** |
| Refused | 0, 0, 0 | 0, 0, 0 |
| At 35,000/s: goodput a second | 31,900; 25,800; 31,000 | 33,600; 34,400; 29,100 |
| Ack p99, ms | 561, 799, 383 | 350, 202, 477 |
| Send-to-handler p99, s | 5.0, 4.8, 5.1 | 6.4, 6.6, 6.8 |
| Refused | 20,254; 71,044; 25,357 | 7,642; 0; 45,544 |

**The handlers of 0.4.0 were about a second behind at 10,000/s in every run, and those of 0.3.0 were not.** The sampled backlog was already 220 to 264 in the first measured second, against 1 or 2.
The workers used about six of their ten cores. The cause is unknown. Neither build used `--check-every`, so that sampling does not explain it. The `webhook` cluster's surge overlapped the end of the warm-up
for both builds; `long-plain` did not run alone. 0.4.0 does not sustain 10,000/s in this setup, so **the target of 25,000/s is missed.** Its second surge refused nothing, so 35,000/s did not always saturate the nodes.

The workers' limit of 256 MB on the young generation is not the cause. Alone on the machine, with 5,000 runs and no AOT caches, three alternating runs had a send-to-handler p99 of
3.6, 3.5 and 1.5 s with it, and 3.0, 2.4 and 1.4 s without, from about 200 samples each. The medians were 18 to 62 ms.

## One node on eight cores

66f4ac69 ran as two unreplicated nodes side by side, three times, with the variables above. No answer was wrong.

```sh
load="--workload long --duration 15s --check-every 20"
NODE_CORES=0-7 WORKER_CORES="8-12 13-17" BENCH_CORES=18-23 $bench $load --rate 200000 --max-in-flight 4000 &
BASE_PORT=18420 NODE_CORES=24-25 WORKER_CORES="26-27 28-29" BENCH_CORES=30-31 $bench $load --rate 80000 --max-in-flight 2000
```

| `long` | Two cores | Eight cores |
|---|---|---|
| Acknowledged a second | 19,700; 22,300; 17,800 | 23,400; 22,500; 22,500 |
| Refused a second | 40,300; 17,600; 43,100 | 139,800; 139,400; 124,000 |
| Cores used by the node | 1.7, 1.7, 1.8 | 3.3, 3.3, 3.3 |
| Server µs an acknowledged send | 88, 78, 100 | 143, 147, 148 |

The ratios are 1.19, 1.01 and 1.27, against a target of 3. **This is goodput under unequal overloads, and not peak capacity.** I expected `--max-in-flight` to close the loop,
as it did for [three nodes](several-loops.md#method). But the nodes refused sends below that limit, and each refusal let the generator send another. A lower limit was not tried.

## Aged, at the release

66f4ac69 ran alone, once, with `scripts/bench-aged --workload long --rate 14000 --warmup 60s --duration 225s --check-every 20`. It met every aged condition, and no answer was wrong.
The measured phase is shorter than the five minutes that a sustained rate requires. The nodes were not restarted afterwards.

| Sends/s | Refused | Ack p50; p99, ms | Handler p50; p99, ms | Server µs | Worker µs |
|---|---|---|---|---|---|
| 14,000 | 0 | 11; 23 | 12; 43 | 206 | 49 |

Twelve progress lines of the warm-up showed refusals. `short` was not compared with 93c871b.
