# One process uses its machine

## Problem

A node had one event loop, and used 1.3 cores of eight. On two cores the loop was saturated while 1.6 of the
cluster's six cores were idle. The targets were three times the rate on eight cores as on two, no loss on one core,
and 70,000 `long` or 100,000 `short` sends a second on two. **The first and the last are missed.**

A profile of `long` at 14,000 sends/s divided the loop's 90 µs a send like this:

| Share | Work | Needs |
|---|---|---|
| 39% | Parsing and executing commands | One partition |
| 9% | Encoding and compressing entries, decoding runs for their reads | One partition |
| 25% | Sockets, frames, parsing requests | One connection |
| 27% | Raft, admission, dispatch, answers, queries | The node |

## Options

| Design | Serial part | Why, or why not |
|---|---|---|
| Independent loops, each with its partitions, Raft groups and dispatcher | Almost none | Worker credits, fair queuing, admission, the clock's rounds, splits and backups all span partitions, and each would become a protocol between threads. Not built |
| Raft on one loop, state machines on others, with messages | About 10% | `propose` returns an index, and the end of a leadership, a checkpoint and a split take effect at once. Each would gain a window in which the two sides disagree, and the dispatcher would still have to be divided. Not built |
| One lock, released around pure sections | 27% | Sections of a few microseconds would fight for it, and the simulator could not repeat the order. Not built |
| **I/O loops, and jobs that the node loop forks and joins within a turn** | 27%, and the wait for the largest job | Every decision stays on one thread, in the same order. A job only does ahead what the loop would do next, so one core and a light load run the old path |

The first two would scale further. I chose the last because it adds no state that two threads can disagree about.
A job reaches its partition's engine and the store, and the engine's module cannot reach the server.

It changes one thing that the rest of the node can see: a command is reported after the whole entry has executed,
so a service may find its run in a later state. Services already decided from a run's state, not from the command.

## Method

Three nodes on an otherwise idle VM of 32 AMD EPYC cores with one disk, without the AOT cache, with a retention of 30 s
and 10,000 `long` or 200,000 `short` runs. The rate is far above the capacity and `--max-in-flight` closes the loop,
so the result is a **peak** at an ack p50 near 40 ms and a p99 near 100. It is neither sustained nor aged. The busiest
`long` run falls seconds behind at these rates. Two-core clusters ran in pairs, side by side. No answer was wrong.

```sh
NODE_CORES="0-7 8-15 16-23" WORKER_CORES="24-31 24-31" BENCH_CORES=24-31 \
  NODE_OPTIONS="--run-retention 30s --history-retention 30s --warm-up 0s" scripts/bench-local \
  --workload long --runs 10000 --rate 150000 --max-in-flight 4000 --warmup 40s --duration 15s \
  --run-retention 30s --check-after 3s --check-every 20   # two cores: --rate 80000 --max-in-flight 2000
```

## Each step's own gain

These are single runs of 15 s on the code of 0cbec895, in which `--cores` switched the steps on. Each row is one pair.

| Step, on two cores | Workload | Sends/s before; after | Node loop, µs | All threads, µs |
|---|---|---|---|---|
| I/O loop (f48033db) | `long` | 36,800; 36,700 | 68; 57 | 114; 123 |
| The same | `short` | 50,300; 50,600 | 47; 40 | 87; 93 |
| I/O loop and HTTP loop (ace53d00) | `webhook` | 24,900; **32,100** | 111; 54 | 161; 165 |
| Jobs (9186c173, 0cbec895), beside the I/O loop | `long` | 40,500; **44,500** | 55; 33 | 111; 106 |

**I expected the I/O loop alone to fill the second core, and it gained nothing.** It took 11 µs from the node loop and
spent 17. I had also turned jobs off below three cores, expecting the other threads to leave them no room. They gained
a tenth there, so they now start at two (a358bab9).

On eight cores that build reached 78,500 `long` and 92,100 `short` sends a second, on 8 of 24 cores. Its node loops
ran for 78% of the time, and their profile was:

| Share of the node loop's CPU | `long` | `short` |
|---|---|---|
| Its own part of the jobs | 40% | 23% |
| Reporting results, without tasks | 8% | 12% |
| Building and assigning tasks | 13% | 21% |
| Requests: validating, admitting, finding the run | 16% | 18% |
| Finished reads | 6% | 7% |

So a4355812 validates commands on the I/O loop, and 454b549f builds a task's history in the job.

## The result

Commit 4d6818d6, which also has the archive of closed runs, with 35 s of warm-up and 12 s measured:

| Cores of a node | Workload | Sends/s | Server µs a send |
|---|---|---|---|
| Two, with `--cores 1` | `long` | 36,300; 38,400; 36,700 | 124; 109; 119 |
| Two | `long` | **38,600; 41,800; 41,700** | 126; 110; 115 |
| Eight | `long` | 57,000; 62,300; 60,400, with some refusals and handlers 40 s behind | 174; 163; 170 |
| Eight | `short` | 77,800, one run | 153 |

Two cores gained 6 to 14% in every pair. **Eight cores gave 1.5 times the rate of two, and less than the earlier build's
78,500 and 92,100.** I did not find out why. The workers and the generator took 7.2 of their eight cores in `long`, and up to twice
their earlier CPU a send. The store, read and scan threads took 60 µs instead of 24. None of those changed with the last two
steps, but the archive came in between, and so did another VM. So the own gains of a4355812 and 454b549f are not measured.
A run with 36 partitions, which would give a turn 12 jobs instead of four, did not finish in its time.

In a surge of 150,000 `short` sends/s for 8 of 12 s, on two cores, one loop acknowledged 31,000 a second with a p99 of 586 ms, and several
29,200 with 379 ms. Refusals had a p99 of 88 and 83 ms. That is one pair.

To go further, the node loop must stop waiting for its jobs, and dispatch must be divided among threads. The store's single thread is next.

## Costs

These ran on a machine that other work overloaded, so only CPU times and large differences mean anything. Surges there gave
an ack p50 of 0.2 to 2 s with either design, and a worse one with several loops in two of three comparisons.

| Subject | One loop | Several |
|---|---|---|
| One core, 4,000 `short` sends/s: the loop's µs before and after f48033db to 9186c173; and around 0cbec895 | 237; 237 | 216; 232 |
| Two cores, 500 sends/s, three pairs: µs of the loops together | 1,588; 1,262; 1,266 | 1,691; 1,337; 1,468 |
| The same: ack p50, ms | 3.5; 3.4; 2.6 | 3.0; 3.1; 2.8 |
| `verify faults`, the slowest send after `kill-leader`, ms | 205; 160 | 266; 225 |
| After `kill-in-storm` | 775; 678 | 1,305; 619 |
| After `pause-leader` | 1,072; 1,219 | 1,248; 1,075 |
| A storm of 150,000 beside 4,000 sends/s: until all are handled; live ack p99 | 11.9 s; 198 ms | 11.6 s; 108 ms |
| A node's anonymous memory in that run; in an overload | 1,100; 1,091 MB | 1,053; 1,433 MB |

A light load thus costs 6 to 16% more on the loops, for the wake-ups between them. `--cores 1` avoids that.

## What went wrong

| Bug | Found by | Fix |
|---|---|---|
| An HTTP loop's connection to its own node had the 2 MiB window of a socket, instead of 16. A query that finds it full repeats its reads, so 300 downloads of 1 MiB timed out | `InvalidInputTest` | aabafb4e |
| With a low `ulimit -n`, each HTTP loop got a few dozen connections | `ResourceLimitsTest` | d240d6cc |
| A job built the task of a run whose items a restore had not loaded yet, which stopped the node. The loop's own path had that check in another class | The simulator | 4d6818d6 |
| All HTTP loops would have shared one `Mac` for a webhook's signature | Reading the routes' fields | ace53d00 |

The simulator runs jobs one after another, so it finds a job that uses the loop or depends on the order, but no data race.
`ArchitectureTest` forbids the engine mutable static fields, and `verify faults` runs the real threads.
