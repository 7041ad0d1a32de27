# Figures of earlier builds

This was docs/performance.md at c1346845. The manual now has only the current figures. Sections with a retention of two minutes are of development commits before 0.3.0.


### An aged cluster

Three nodes with two cores and 2 GiB each, on one otherwise idle machine of 32 cores with one disk. They have the default retention and
meet every condition of an [aged cluster](../docs/reference/benchmark.md#the-aged-cluster).

```sh
RESTART=1 scripts/bench-aged --workload long --rate RATE --warmup 60s --duration 5m --check-every 20
```

It takes eight to nine minutes and about 50 GB of disk. Each column is one run. **14,000 sends/s are sustained, and 20,000 are not.** The target of 70,000 is missed.

| `long`, 307,000 live and 50M closed runs | **14,000 sends/s** | 20,000 sends/s |
|---|---|---|
| Refused in the measured phase | 0 | 0.09% |
| Ack p50, p99; send-to-handler p99 | 11 ms, 25 ms; 44 ms | 14 ms, 147 ms; 260 ms |
| CPU a send: servers, workers | 235 µs, 46 µs | 232 µs, 42 µs |
| Disk operations a send: reads, writes | 0.41, 0.31 | 0.52, 0.25 |
| Bytes a send: read, written | 4.2 KB, 13.1 KB | 5.8 KB, 13.9 KB |
| Growth of the stores a send | 3.3 KB | 2.0 KB |
| Ready after all nodes are killed, with the page cache intact | 5.7 s | 7.4 s |
| Scaled down by: closed runs, their bytes, distinct live runs | 12, 43, 301 | 18, 37, 300 |

At 14,000/s, sends were refused during the warm-up. At 20,000/s, the machine's CPUs waited 51 s for their host, against 2 s in the other run.
These runs precede the latest changes of the store. With those, three runs of 90 s at 14,000/s on a contended host took 207, 268 and 363 µs, with ack p99s of 22, 150 and 897 ms.
The stores were still growing. The journal has [these runs](performance-0.4.0.md), and
[short runs of the other workloads](aged-benchmark.md), whose sustained rates are unknown.

| Bytes on each replica's disk | Live run | Closed run with history | Without history |
|---|---|---|---|
| `short` | 670 | 2,100 | 580 |
| `long` | 27,900 | 15,600 | 2,900 |
| `long-plain` | 22,000 | 13,900 | 2,800 |
| `webhook` | 36,800 | 19,800 | 2,900 |

### Twelve aged nodes

Twelve machines of two cores in three zones, with TLS, a memory limit of 2 GiB, disks of 3,000 operations and 125 MiB a second, and continuous backups to MinIO.
Each held 6.4 GiB of live `long` runs and 50M closed ones ([commands](../docs/reference/benchmark.md#several-machines)), so the memory was a third of the live bytes, not a quarter.
They lost 6 to 67% of a core to their hosts, and more to network tunnels. **The target of 40,000 sends/s is missed, and 25,000 are not sustained either.** This is one run.

| Phase | Ack p50, p99 | Refused |
|---|---|---|
| 25,000 sends/s for two minutes, at 400 µs a send and 1,700 to 3,000 disk operations a second on a node | 39 ms, 254 ms | 0 |
| 40,000 sends/s for two minutes, with several disks at their limit | 162 ms, 3.1 s | 18% |
| 25,000 sends/s for four minutes, while an emptied node is refilled | 27 ms, 299 ms | 0.01% |

The newest backup was at most 70 s old at 25,000 sends/s, and reached 231 s across the overload and the loss of the node. The refill wrote 15 to 45 MB/s on a machine
that lost half of its CPU, and had not ended after four minutes. The [journal](fleet-load.md#twelve-aged-nodes) has an earlier build, which refused far less at 40,000.

### Compared with 0.3.0

**On a cluster that is not aged, 0.4.0 takes 24% more server CPU for a send than 0.3.0,** by the medians. The releases alternated on the same
machine, with three nodes of two cores, a retention of 30 s and their AOT caches. Each run measured 12 s at 25,000 sends/s, and then 8 s at 70,000.

```sh
make build
NODE_OPTIONS="--run-retention 30s --history-retention 30s" WORKER_CORES="6-9 10-13" BENCH_CORES=16-23 \
  scripts/bench-local --workload long --runs 10000 --rate 25000 --warmup 35s --duration 20s --split-at 12s \
  --surge-rate 70000 --surge-at 12s --surge-duration 8s --run-retention 30s --check-after 3s
```

| `long`, 10,000 live runs | 0.3.0 | 0.4.0 |
|---|---|---|
| At 25,000/s: server µs a send | 124, 121, 124 | 164, 153, 146 |
| Worker µs a send | 42, 43, 45 | 59, 57, 49 |
| Ack p99, ms | 27, 27, 29 | 41, 28, 37 |
| The same in the warm-up's first second | 125, 87, 109 | 43, 56, 52 |
| Send-to-handler p99, ms | 36, 32, 38 | 63, 80, 60 |
| Refused | 0, 0, 0 | 0, 0, 0 |
| At 70,000/s: acknowledged a second | 42,100; 48,600; 47,500 | 31,000; 34,200; 40,100 |

The median goodput under overload is 28% lower, and [follows the CPU a send](zone-return.md#goodput-under-overload).
The journal has [the profile](send-cost.md).

Restarted nodes that get 15,000 `long` sends/s after their warm-up refuse none, and meet the limit of the ack p99
[after 4 to 8 s](compilation.md#from-the-first-send).

### Many runs on one node

One node with two cores and 8 GiB, in one run beside three other clusters that overloaded the machine and its disk. The closed runs
are small, 53 bytes each; `long` ones would need more disk, but the same memory.

```sh
NODE_MEMORY=8G NODE_CORES=0-1 RESTART=1 scripts/bench-aged --workload short --runs 19000000 --closed-runs 190000000 \
  --rate 7800 --preload-time 170s --warmup 60s --duration 120s --check-every 500
```

| Live runs; closed runs | 1.9M; 19M | 19M; 190M |
|---|---|---|
| Disk; memory without the page cache | 5.0 GiB; 1.3 GiB | 23.3 GiB; 2.5 GiB |
| Ready after a kill, with the page cache intact | 3.7 s | 8.1 s |
| Acknowledged of 7,800 sends/s; ack p99 | 7,250; 803 ms | 7,415; 954 ms |
| CPU a send | 112 µs | 189 µs |

Neither sustained that rate. The [journal](archive.md) has the details, and what the default retention adds to a send: 14 to 29 µs.

### Three nodes of two cores

**The retention is two minutes in this and the remaining sections,** and live runs are mostly in memory. Their figures are of development commits
before 0.3.0, and lack the [costs of its later fixes](../CHANGELOG.md#costs-of-the-fixes). Machines of two or four cores send their packets
through tunnels, differ in speed by up to a factor of 2, and lost CPU time to their hosts, in some runs a third.

Each run lasted five minutes. Bold rates are sustained.

| Workload, live runs | Machines | Offered/s | Refused | Ack p99, ms | Handler p99, ms | Server µs a send |
|---|---|---|---|---|---|---|
| `short`, 5,000,000 | One of 32 cores, otherwise idle | **40,000** | 0 | 29, 30, 37 | 28, 28, 34 | 86, 87, 89 |
| | The same, with other work | **50,000** | 0 | 44 | 33 | 69 |
| `long`, 300,000 | One of four cores for each node | **16,000** | 0 | 38 | 41 | 135 |
| | | 40,000 | 0.5% | 169 | 354 | 99 |
| `long-plain`, 300,000 | The same | 10,000 | 0.5% | 138 | 397 | 217 |

```sh
export NODE_OPTIONS="--run-retention 2m --history-retention 2m" WORKER_CORES="6-9 10-13" BENCH_CORES=16-23
scripts/bench-local --rate RATE --warmup 130s --duration 5m --runs 5000000 --steady-state \
  --check-after 3s --run-retention 2m
scripts/bench-local --rate RATE --warmup 130s --duration 5m --runs 300000 --workload long
```

These need 30 and 50 GB of disk. Workers take about 25 µs for a send of `short` or `long`, and 320 for
`long-plain`. The hardware allows the servers an estimated 33, 27 and 46 µs. The event loop is the limit, with
a flat profile for [short](event-loop-cpu.md) and [long](long-run-cost.md) runs.

| Other five-minute runs | Result | Target |
|---|---|---|
| [`webhook`](gateway.md) at 18,000/s, on the nodes or through gateways on the same six cores | Ack p99 75 or 107 ms, on 2.7 or 3.1 cores | Missed |
| [Four irregular traffic mixes](traffic-mixes.md) at 10,000/s | Ack p99 44, 64, 112 and 222 ms; the last with refusals | Met by one |

### Twelve nodes of two cores

`short` with 20 million runs at 40,000 sends/s, and 600 workers of which one is killed each second
([commands](fleet-load.md#with-the-record-log-and-one-linger)). Nothing was refused.

| Phase | Ack p99, ms (target 50) | Result | Target |
|---|---|---|---|
| Five minutes without another fault | 49 | 171 µs a send | 120 µs |
| A node dies and is away for 100 s | 52 | | |
| It returns | 41 | Ready in 24 s | 15 s |
| A million waits expire together | 58 | Decided in 73 ms, handled in 14 s | 8 s |

Long runs on stores of 6 GiB, with 1.4 GiB of page cache, which held most run records, and disks of 3,000
operations and 125 MiB a second ([method](record-log.md)). The target is 40,000 sends/s.
Each run lasted five minutes, and nothing was refused.

| Workload, live runs | Sends/s | Ack p99, ms | Handler p99, ms | Server µs a send | Gateway cores |
|---|---|---|---|---|---|
| `long`, 480,000 | **40,000** | 49, 37 | 46, 32 | 169, 165 | |
| `webhook`, 370,000 | **30,000** | 43 | 54 | 226 | 1.8 |
| `webhook`, 340,000 | 40,000 | 54 | 70 | 200 | 2.2 |

### Not measured in steady state

Each linked entry has the method and the figures of shorter runs.

| Subject | Target |
|---|---|
| [Cost of a run's later events, disk reads and fan-out](long-run-cost.md#an-events-cost-by-its-age) | Missed at the 10,000th event, and by a plain loop at its highest rate; otherwise met |
| [Storms of 100,000 on three nodes](scheduler.md) | Met |
| [One slow or unreachable node of twelve](fitness.md) | Met in the median second |
| [Goodput after a surge](overload.md) | Met on average, but not in every second or through gateways |
| [New TLS connections](gateway.md) | The rate is met, and other requests slow down briefly |
| [Search by labels among 20M runs](../docs/guide/search.md#cost) | Met while the index is in the page cache, and otherwise missed |
| [Ten sequential steps in 40 ms](sequential-latency.md) | Met, unless the nodes lack CPU |
| [A busy run at 1,000 events/s](sequential-latency.md#a-busy-run) | Missed |
| [25 µs of worker CPU for a `long` send](worker-cpu.md) | Missed |
| [Twelve nodes at 100,000 and at 2,000 sends/s](fleet-load.md) | Missed |
| [Recovery from a power loss of twelve nodes](restart.md) | Missed |
| [The loss and return of a zone](zone-return.md) | Met for the loss; the return's p99 of 100 ms is missed on a nearly full link |
| [Latency while a cluster grows](placement.md#growing-under-load) | Missed |

Clusters of more than twelve machines were measured
[only for 0.1.0](performance-0.1.0.md).

### Peers

The `short` workflow on six server cores of a 32-vCPU AMD EPYC machine, with 100,000 waiting runs and one
run each. A rate counts if the handler backlog stays flat. The machine and the method differ from those
above.

| | Sends/s | Ack p99, ms | Server CPU a send, µs | Storm of 100,000, s |
|---|---|---|---|---|
| Restate 1.8.1, three nodes, awakeables, which have no mailbox or reference IDs | 4,400 | 241 | 1,325 | 17.4 |
| DBOS 1.1.0-m6 on one unreplicated PostgreSQL, with polling patched to 60 s | 2,000 | 334 | 1,750 | 16.7 |
