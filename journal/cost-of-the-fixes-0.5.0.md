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

Not measured: overload, an aged cluster, `short` and `webhook`, and the fixes after af6f7ca5, which change the pacing of steps again.
