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
