# Timing against 0.1.0

## With the record log

7311692 and ae4c4f6 ran alternately on an otherwise idle machine, with the
[command for `short`](earlier-figures.md#three-nodes-of-two-cores) at 40,000 sends/s. That page has all six runs.
The median cost fell from 127 to 87 µs a send, and only the new commit sustained the rate.

To fit the comparison into an hour, the release was measured for 150 s after the same warm-up, with purges but
short of five minutes. The fixes up to 64806c4 came later. ea95f00 was not in the alternation, nor were long runs.
A send costs less at higher rates, because turns have a fixed cost: 69 µs at 50,000/s, on another machine.

## Before the record log

**These are short runs, not steady state.** Each measures 40 s after a warm-up of 35 s on a new
cluster. `--steady-state` only spreads the runs over their three waits.

The released commit 7311692 and commit 3ccf457 were built with `make build` and run alternately,
three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores and a shared host.
The three nodes had two cores each and shared one disk. Each commit used its own load generator and
workers. The comparison was run once, and the table has every run in order.

```sh
WORKER_CORES="6-9 10-12 13-15" BENCH_CORES=16-21 \
  NODE_OPTIONS="--run-retention 20s --history-retention 20s" \
  scripts/bench-local --runs 1000000 --steady-state --rate 40000 --warmup 35s --duration 40s \
  --check-after 3s --run-retention 20s 2>/dev/null
```

| Run | Commit | Acked/s | Refusals | Ack p50 (ms) | Ack p99 (ms) | Handler p99 (ms) | Server CPU (µs/send) | Worker CPU (µs/send) | Wrong answers |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 7311692 | 39,985 | 0 | 27.39 | 150.53 | 152.57 | 130.55 | 27.57 | 0 |
| 1 | 3ccf457 | 40,023 | 0 | 20.99 | 138.24 | 131.07 | 121.60 | 26.82 | 0 |
| 2 | 7311692 | 39,830 | 5,991 | 22.53 | 260.10 | 266.24 | 124.37 | 27.66 | 0 |
| 2 | 3ccf457 | 39,645 | 13,439 | 59.90 | 360.45 | 311.30 | 134.71 | 28.53 | 0 |
| 3 | 7311692 | 39,649 | 14,027 | 30.59 | 356.35 | 362.50 | 131.53 | 28.75 | 0 |
| 3 | 3ccf457 | 39,790 | 6,524 | 36.86 | 299.01 | 268.29 | 129.86 | 28.17 | 0 |
| Median | 7311692 | 39,830 | 5,991 | 27.39 | 260.10 | 266.24 | 130.55 | 27.66 | 0 |
| Median | 3ccf457 | 39,790 | 6,524 | 36.86 | 299.01 | 268.29 | 129.86 | 28.17 | 0 |

Handler p99 is the send-to-handler latency. All refusals were `overloaded`.

- The table shows no gain. Every median of 3ccf457 is inside the range of 7311692, except ack p50,
  which is higher. Its runs span 21 to 60 ms, so three runs do not establish a regression.
- Neither commit sustained 40,000 sends/s: each refused sends in two of three runs, at most 0.9%.
  The servers used 4.9 to 5.3 of their 6 cores.
- 3ccf457 refuses faster: the p50 of a refusal was 0.4 ms, against 28 ms.
- Its slowest acknowledgements were slower: 475, 1,434 and 1,196 ms, against 369, 729 and 721 ms.
- Its setup started 43,078, 41,868 and 45,518 runs/s, against 41,115, 56,604 and 56,006.

## Two suspected regressions of ea95f00

**Worker CPU: not reproduced.** At 25,000 sends/s on three local nodes, the workers of ea95f00 and of 7311692
both took 23.6 µs a send, and the servers 136 µs. The earlier figures came from saturated runs.

**The tail with 5M runs: real.** One run each at 30,000 sends/s, on the same three VMs of two cores:

| Commit | Ack p99, ms | Refused |
|---|---|---|
| 7311692 | 54 to 946 in single seconds | 2.5% |
| ea95f00 | 500 to 6,000 in single seconds | About 20% |
| f6358c4 with the record log, 120 s after a warm-up of 140 s | 54 | None |

Near saturation, the nodes of ea95f00 judged themselves [unfit to lead](fitness.md) in turn, ten times in
all. Each then led nothing for 45 to 80 s, which overloaded the other two. The last row has the corrected
rule, and at 92 µs a send it is also further from saturation.

[Ordered sends](ordered-sends.md) has the regression of one run's pipelined rate.
