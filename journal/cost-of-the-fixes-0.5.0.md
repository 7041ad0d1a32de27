# What the fixes of 0.5.0 cost the main job

The fixes add byte accounting for tasks, a rule for commits and the pacing of steps, so a slower main job was expected. On a loaded machine,
single pairs had ranged from equal to 21% refused, which decided nothing. d1846202 and af6f7ca5 therefore alternated three times on an idle machine with 32
AMD EPYC cores. Both workloads ran at once, on separate cores:

```sh
export NODE_OPTIONS="--run-retention 30s --history-retention 30s"
bench="scripts/bench-local --runs 10000 --warmup 30s --duration 20s --run-retention 30s --check-after 3s --json"
$bench --workload long --rate 25000 &
BASE_PORT=18420 NODE_CORES="16-17 18-19 20-21" WORKER_CORES="22-25 26-29" BENCH_CORES=30-31 $bench --workload long-plain --rate 10000
```

| | 0.4.0 | af6f7ca5 |
|---|---|---|
| `long`: server µs a send | 149, 148, 134 | 137, 136, 134 |
| Worker µs a send | 58, 59, 54 | 49, 48, 49 |
| Ack p99, ms | 48, 45, 31 | 30, 35, 30 |
| Send-to-handler p99, ms | 116, 91, 56 | 60, 63, 47 |
| Slowest send-to-handler, ms | 889, 1,204, 438 | 338, 1,581, 430 |
| `long-plain`: server µs a send | 288, 277, 263 | 235, 229, 224 |
| Ack p99, ms | 51, 42, 51 | 24, 28, 41 |
| Send-to-handler p99, ms | 4,817, 3,817, 3,604 | 40, 45, 62 |

No send was refused. The server's cost for `long` is within the range of 0.4.0. The gain of `long-plain` is that which
[the codec's lock](bugs/overload-01-buffer-pool-lock.md) predicted; the changes were not timed one by one. The final checks of these runs were
cut from the recorded output, so they say nothing about wrong answers.

Not measured in this series: overload, an aged cluster, `short` and `webhook`, and the fixes after af6f7ca5, which change the pacing of steps again.

## The later fixes

**`long`, `short` and a storm show no cost beyond the spread of the runs. `long-plain` may have become a fifth to a quarter more expensive, which these runs do not decide.**

2c9687ad and cfc78da3, 65 commits later, alternated three times on an idle VM with 32 AMD EPYC cores. Each was built with `make build`, so it had
its AOT caches. One cluster ran at a time, with the default retention:

```sh
export WORKER_CORES="6-10 11-15" BENCH_CORES=16-21
scripts/bench-local --workload long --runs 3000 --rate 20000 --warmup 15s --duration 8s --check-every 5
scripts/bench-local --workload long-plain --runs 3000 --rate 10000 --warmup 15s --duration 8s --check-every 5
scripts/bench-local --runs 100000 --rate 20000 --warmup 10s --duration 40s --storm-runs 1000000 --storm-at 6s \
  --split-at 5s --check-every 20 --start-at $((($(date +%s) + 65) * 1000))
```

Each list is in the order of the runs, and 2c9687ad ran first in each pair. Bold marks a median outside the range of 2c9687ad.

| | 2c9687ad | cfc78da3 |
|---|---|---|
| `long`: server µs a send | 160, 135, 160 | 139, 144, 179 |
| Worker µs a send | 54, 53, 63 | 54, 58, 77 |
| Ack p99, ms | 26, 20, 27 | 21, 22, 42 |
| Send-to-handler p99, ms | 87, 73, 106 | 68, 80, 326 |
| `long-plain`: server µs a send | 227, 212, 240 | **221, 272, 283** |
| Worker µs a send | 437, 420, 504 | **436, 554, 609** |
| Ack p99, ms | 18, 17, 19 | **17, 24, 27** |
| Send-to-handler p99, ms | 52, 53, 57 | **87, 56, 80** |
| `short`, for 5 s before the storm: server µs a send | 139, 137, 174 | 120, 146, 154 |
| Worker µs a send | 52, 53, 65 | 50, 57, 67 |
| Ack p99, ms | 23, 22, 33 | 17, 25, 28 |
| Send-to-handler p99, ms | 23, 21, 32 | 17, 25, 28 |
| The storm: all handled after, s | 37.7, 34.1, 38.8 | 36.7, 38.0, 38.3 |
| Live ack p99, ms | 105, 69, 212 | 77, 78, 110 |
| Live send-to-handler p99, ms | 101, 62, 215 | 69, 70, 101 |
| The VM's wait for its host during all three commands, s | 0.5, 1.4, 17.3 | 0.4, 2.3, 12.1 |

No send was refused or skipped. The checks, which read a sample of the runs, found no wrong answer and left nothing unchecked.

The medians of `long-plain` rose by 20% on the servers and 27% on the workers. All four of its ranges overlap, however, and its CPU was equal in the first pair,
in which the VM waited least. Both builds were at their most expensive in the third pair, so the VM's speed changed during the series. More pairs of `long-plain` alone would decide it.

These runs have three limits:

- The phases are short. The compilers account for 11 to 31 µs of each server figure, so the figures do not compare with those of the first series.
- The live load ended 34 s after the storm's deadline, so up to 5 s of each storm ran without it. That narrows any difference in the storm's duration. Its end is that of a twentieth of its runs.
- They cover neither overload, an aged cluster, `webhook`, nor the fixes after cfc78da3, some of which change how workers account for the memory of handlers and steps.
