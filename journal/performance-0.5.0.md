# The speed of 0.5.0

## Problem

0.4.0 was slower than 0.3.0 in storms, `short`, plain loops, restarts and overload. An aged `long` send was to cost half, at twice the rate.

## Result

**Restarted nodes refuse nothing, aged nodes read half as often, and light loads send half the packets. A send costs no less CPU, so every target for CPU is missed.** Storms are not shown to be faster than in 0.4.0.
They and `short` are still slower than in 0.3.0.
The designs are in [patches](record-patches.md), [storms](storms.md), [light loads](light-load.md), [cold nodes](cold-nodes.md) and [tasks](replay-cost.md).

## Method

Three nodes of two cores on an otherwise idle VM of 32 AMD EPYC cores, with AOT caches and the default retention. The builds alternated, and each list is in the order of the runs. No answer was wrong.
CPU and bytes come from `/proc` and the sockets' counters, for the seconds before the surge or the storm, and include the compilers.

```sh
export WORKER_CORES="6-10 11-15" BENCH_CORES=16-21
scripts/bench-aged --workload long --rate 20000 --warmup 45s --duration 60s --surge-rate 45000 --surge-at 25s \
  --surge-duration 35s --split-at 25s,50s --preload-time 60s --check-every 200
scripts/bench-local --runs 300000 --rate 20000 --warmup 30s --duration 45s --storm-runs 1000000 --storm-at 15s --split-at 14s
```

The first series measured 20fc7a76, which precedes the [corrections below](#holding-tasks-back-broke-storms-and-overload). The VM waited 40, 1 and 48 s for its host in the runs of 0.4.0, and 128, 328 and 1 s in the others.

| Aged `long` at 20,000/s, for 25 s | 0.4.0 | 20fc7a76 | Target |
|---|---|---|---|
| Server µs a send | 174, 160, 183 | 177, 161, 156 | 105 at 28,000/s |
| Of which the loop; the store thread | 90, 83, 93; 29, 27, 30 | 96, 89, 86; 34, 29, 29 | |
| Ack p99, ms | 25, 25, 38 | 46, 25, 26 | 50 |
| Send-to-handler p99, ms | 90, 48, 126 | 639, 107, 92 | 250 |
| KB sent; written | 7.4; 11.5 to 11.6 | 7.5 to 7.7; 11.5 to 11.6 | 4; 6 |
| Disk reads for 1,000 sends, with the surge | 375, 383, 385 | 175, 165, 162 | |
| Thousands acknowledged a second, 25 s into a surge of 45,000 | 29.2, 28.0, 19.5 | 14.9, 20.6, 17.4 | |

That is 5.2 to 5.9 times the roofline of 30 µs. The run is too short to show a sustained rate, and 0.4.0's compactions had hardly begun in it.

| `short` at 20,000/s, and a storm of a million | 0.4.0 | 20fc7a76 | 438ca016, later and on another VM | Target |
|---|---|---|---|---|
| Server µs a send before the storm | 115, 123, 133 | 116, 152, 132 | 160, 142, 129 | 70 |
| All handled after, s | 65, 50, 59 | 39, 82, 54 | 63, 49, 29 | 15 |
| Live ack p99, ms | 81, 86, 75 | 72, 201, 111 | 117, 186, 63 | 50 |
| Live send-to-handler p99, ms | 74, 80, 70 | 129; 60,817; 17,564 | 125, 223, 58 | |

The last column alternated with 0.4.0 only for the [restart](cold-nodes.md#method): 0.4.0 needed 22, 12 and 0 s and refused 33, 10 and 0%. 438ca016 needed 2, 3 and 0 s and refused nothing.
Both builds became faster from pair to pair, so that VM's speed changed, and its storms cannot be compared closely with the first column. `short` may have become dearer. I did not find out.

## Holding tasks back broke storms and overload

The limit that [spares cold nodes](cold-nodes.md#changes) had been tried with neither. These runs are single, on 32 Intel cores, mostly with two clusters side by side.

| Cause | Change | Evidence |
|---|---|---|
| A task counted twice once it had committed, so each hold lowered the limit to about 7,000 tasks a second | 476a07c8 | By calculation, which matches the surge's goodput above. Afterwards a new cluster acknowledged 25,000 to 26,000 a second |
| Expiries took the capacity of each held task | 438ca016: nothing is held while paced work can give way | A million took 65 s, with live handlers 45 s late. Afterwards 400,000 beside 15,000 sends/s took 16.6 s with 62 ms, against 15.2 s without any limit, and 14.7 s in 0.3.0 |
| A warm node near its capacity has 50 ms of commits queued | c21ef990: 200 ms | A surge of 36,000/s had no refusal in its first 7 s, as in 0.4.0. A restart took 4 s instead of 2, still without refusals |

**Goodput in an overload is not shown to equal that of 0.4.0.** From 14 s into that surge, the last build acknowledged 25,600 a second, and 28,000 without any limit, while their handlers were catching up. 0.4.0 acknowledged 29,900 while its
handlers fell further behind, and in another run carried all 36,000 for 40 s. Ending the hold in an overload was built, but its only run shared cores with a tester, and it was not kept.

## The node loop

A profile of `long` at 18,000/s, before the changes, on the Intel machine. The figures are shares of all server CPU without the compilers.

| Part | Share |
|---|---|
| Applying commands: sealing 8, sends 4, commits 3, tasks 4, encoding records 2, archiving 2 | 28% |
| Reading frames, parsing and admitting requests | 13% |
| Loading runs; writing frames; encoding entries | 6%; 5%; 4% |
| The store thread; the write-ahead log | 19%; 6% |

No method has over 4.5%, which is LZ4's. Of the 67 KB that a send allocates, 43 are byte arrays. One cluster gave each node other options:

| Option | Result |
|---|---|
| A young generation of 128 MB | The loop took 9% less, and the collector six times as much, so the node took 5% more |
| The default inlining | No change in the loop, and three times the compiler's time |
| A linger twice as long, for `short` at 20,000/s | 7 µs less without the compilers, at an ack p50 of 16 ms instead of 11 |

The small changes that I found in lookups of fingerprints and in list builders add up to about 2%, which no run here can resolve, so I made none.

## Against Restate

`short` with 100,000 runs on six server cores of the EPYC VM, alternating. Restate 1.8.1 had three tuned nodes and awakeables, and searched for its rate in steps of 12 s. Mailrun, at 12c919fe, was offered one rate for 12 s.

| | Sends/s | Ack p99, ms | Server µs a send |
|---|---|---|---|
| Restate, with a flat backlog | 4,300; 3,900; 2,900 | 109, 191, 75 | 1,330; 1,494; 1,842 |
| Mailrun | 30,000 in each | 74, 34, 79 | 120, 107, 119 |

That is 7 to 10 times the rate, on 3.2 to 3.6 of the six cores, and 11 to 15 times less CPU. The goal of 15 times the rate is not shown.

## Checks

- Of 20,000 new seeds from 52,000,000, with 438ca016's changes to speed, five failed. All are known: three backups that copied slots in full after an erasure, and two limits that used under 90% of their rate across regions.
- `zone-saturation`, which is not in that rotation, failed 2 of 65 seeds with its known slow answer. It had failed 1 of 240, and 1 of about 70. Seed 7114 now passes, so the expected failure has seed 7105.
- `verify faults --seed 7 --ignore-time-limits` passed on eight shared cores. Sends took up to 14 s around the copy of a stopped node, which I did not trace.

## What stands in the way

The loop takes over half of a send, in a flat profile. Even a record of no bytes would leave 4.2 KB on the wire and 6.8 KB on the disks. Halving the cost needs commands, tasks and records without protobuf's objects, together with
a log that is the store. Each alone [has](event-loop-cpu.md#the-flat-record-lost) [lost](appending-runs.md).
