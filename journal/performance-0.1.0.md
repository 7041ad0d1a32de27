# Performance of 0.1.0

Every figure is open loop and end to end: three replicas, fsync before the acknowledgement, 15%
duplicates, a recorded step after each event, and checked answers. Latency runs from the scheduled
send time. Rates count duplicates, and CPU is summed over all replicas. [Benchmark](../docs/reference/benchmark.md)
describes the generator.

## Three nodes of two cores

An otherwise idle 32-vCPU AMD EPYC virtual machine, with the three nodes on one ext4 disk and default
settings. Commit 83b6980 alternated with the tag `baseline`; each cell lists the three runs in order.

```sh
export WORKER_CORES="6-9 10-12 13-15" BENCH_CORES=16-19
scripts/bench-local --runs 600000 --skew 0 --no-replace --rate 40000 --warmup 15s --duration 20s
scripts/bench-local --runs 100000 --skew 0 --rate 10000 --warmup 15s --duration 8s \
  --storm-runs 100000 --storm-at 3s
scripts/bench-local --runs 10000 --skew 0 --rate 200 --warmup 15s --duration 5s
```

| 40,000 sends/s offered for 20 s | Target | 83b6980 | `baseline` |
|---|---|---|---|
| Acknowledged a second | 40,000 | 40,046; 40,052; 40,023 | 26,766; 38,969; 35,735 |
| Refused, of 800,000 | 0 | 0; 0; 0 | 264,706; 19,727; 86,748 |
| Ack p50, ms | | 12; 12; 12 | 218; 120; 156 |
| Ack p99, ms | 50 | 23; 24; 23 | 1,507; 473; 721 |
| Send to handler p99, ms | 250 | 24; 25; 24 | 28,180; 27,656; 26,870 |
| Handler backlog, first and last | Flat | 496 and 556; 373 and 465; 501 and 528 | At the end 421,518; 407,115; 438,012 |
| Server CPU a send, µs | | 76; 77; 77 | 207; 145; 159, with handlers behind |
| Worker CPU a send, µs | | 22; 23; 23 | 15; 17; 17, with handlers behind |

| | Target | 83b6980 | `baseline` |
|---|---|---|---|
| A storm of 100,000 waits beside 10,000 sends/s: all handled, s | 2: **met in one run** | 1.80; 2.38; 2.38 | 3.60; 3.60; 4.11 |
| The same: a sample of 200 decided, s | 1 | 0.05; 0.05; 0.07 | 0.17; 0.16; 0.32 |
| The same: live ack p99 during the storm, ms | 50 | 47; 47; 48 | 311; 164; 197 |
| Ack p50 at 200 sends/s, ms | 2 | 1.4; 1.5; 1.6 | 1.4; 1.3; 1.4 |

No run had a wrong answer. A storm gets only the capacity that live sends leave, which
[lengthens it](pacing-and-admission.md).

**Those runs end before the store's first large compaction**, which comes after about 100 s. Two
runs of the first command with `--runs 2200000 --duration 150s`, at 3bf0d6d, include it, and **one
misses the ack p99**:

| Acked a second | Refused | Ack p50, p99, p99.9, ms | Handler p99, ms | Server and worker CPU a send, µs |
|---|---|---|---|---|
| 39,987 | 0 | 15, 101, 315 | 104 | 105, 25 |
| 40,010 | 0 | 14, 41, 141 | 43 | 94, 23 |

### Peers

The same workflow and six server cores, with 100,000 waiting runs and one run each. A rate counts if
the handler backlog stays flat. Mailrun's runs above use 600,000, because 100,000 would finish in 9 s.
Restate was measured on the same type of machine, while builds used 12 other cores. The DBOS figures
come from an earlier measurement and were not repeated.

| | Sends/s | Ack p99, ms | Server CPU a send, µs | Storm of 100,000, s |
|---|---|---|---|---|
| Mailrun, median of the 20 s runs | 40,000 | 23 | 77 | 2.38 |
| Restate 1.8.1, three nodes, awakeables, which have no mailbox or reference IDs | 4,400 | 241 | 1,325 | 17.4 |
| DBOS 1.1.0-m6 on one unreplicated PostgreSQL, with polling patched to 60 s | 2,000 | 334 | 1,750 | 16.7 |

That is 9 times Restate's rate, on 3.1 of the six cores. Its CPU a send is 13 to 17 times Mailrun's,
for the long and the short runs. Temporal has been measured only as a development server, which says
nothing about its capacity.

### Roofline

| Part of one unique send | CPU µs | Source |
|---|---|---|
| Raft, 2.3 entries | 7 | A bare shared-log pipeline, 3 µs an entry |
| Batched client and worker messages | 4 | Bare protobuf frames on Netty |
| State machine, on the leader | 10 | [journal/engine-cpu.md](engine-cpu.md) |
| One cold read, on the leader | 8 | [journal/compaction.md](compaction.md) |
| Inserts, a flush and one merge, 13 µs on each of three replicas | 39 | The same |
| **Roofline** | **68** | |
| Measured over 20 s, divided by 0.85 | 89; 91; 90 | 1.3 times the roofline, without most compaction |
| Measured over 150 s, divided by 0.85 | 124; 111 | 1.8 and 1.6 times: **the target of 1.5 is missed** |

With 5M runs on a node, a record is merged twice more. The store's part of the roofline is then 65 µs
instead of 47, and a store benchmark measured 124. [Security](../docs/operations/security.md) gives the cost of TLS.

## The target load on twelve nodes

This section and the next come from one run of commit 3bf0d6d on AMD EPYC VMs. A node has 2 cores,
8 GiB of memory and an 8 GiB disk, and default settings except for the retention. Traffic between VMs
goes through tunnels, which take over a fifth of a node's CPU and have a round trip of about 2 ms. VMs
differ in speed by up to a factor of 2. Their clocks agreed to about 1 ms.

```sh
# On 12 machines, then `mailrun cluster init --nodes 12`:
mailrun server --listen 0.0.0.0 --advertise HOST --seeds HOSTS --insecure-plaintext \
  --run-retention 2m --history-retention 2m
# On 5 machines with 8 cores, for 600 workers and one kill per second:
scripts/bench-workers 120 5 --addresses ADDRESSES
# On one machine with 8 cores. It takes 28 minutes; kill a node at second 889.
mailrun -J-XX:+UseZGC -J-Xms3g -J-Xmx3g -J-XX:+AlwaysPreTouch -J-XX:+UseTransparentHugePages \
  bench --addresses ADDRESSES --runs 20000000 --steady-state --rate 40000 \
  --warmup 2m --duration 1005s --split-at 600s,940s \
  --storm-runs 1000000 --storm-at 605s,725s,885s \
  --check-after 3s --run-retention 2m --timeout 120s --json
```

The cluster holds 20,000,000 live runs, and the 3,000,000 of the storms. Beside the sends, about 11,000
runs a second start, complete, are read by the check, and are purged.

| | Target | 10 minutes | One node down, 65 s |
|---|---|---|---|
| Acknowledged a second | 40,000 | 39,993 | 40,015 |
| Refused | 0 | 0 | 0 |
| Ack p50, ms | | 20 | 32 |
| Ack p99, ms | 50 | 84: **missed** | 270: **missed** |
| Ack p99.9, ms | 200 | 161 | 647: **missed** |
| Send to handler p99, ms | 250 | 90 | 279: **missed** |
| Handler backlog | Flat | 1,168 after 100 s, 778 at the end | 1,578 at the end |
| Server CPU a send, µs | | 275, or 11.0 of 24 cores | |
| Worker CPU a send, µs | | 229, or 9.2 cores | |

All 35,073,777 runs were checked, with no wrong answer. Server CPU excludes the tunnels. The workers
run without the optimizing compiler, and their CPU includes the start of one JVM a second. While the
node was down, the check also read 12,000 runs a second of the last storm.

The ack p99 of single seconds had a median of 68 ms, and was within 50 ms in 83 of the 600. The tail
comes from the seconds in which a node compacts: both its vCPUs are then busy, and steal time triples.
[journal/fleet-load.md](fleet-load.md) has the evidence.

| A node's CPU, mean of 8 minutes | % of one core, range over the nodes |
|---|---|
| Tunnel threads | 40 to 47 |
| Event loop | 29 to 35 |
| Cold reads | 22 to 27 |
| Compaction | 13 to 19 |
| Log, store writes and flushes | 11 to 14 |
| Steal | 5 to 14 |
| Idle | 32 to 57 |

A further 90 s on the same cluster sent 40,000/s to 1,000,000 new runs, and one node was killed and
restarted at once. Nothing was refused, the ack p99 was 53 ms, and the slowest send took 598 ms. The
node, which held over 5M runs, was ready after 14.9 s and accepted sends after 16.5 s, which **misses**
the target of 10 s. With traffic to all 20,000,000 runs, two nodes took 41 and 136 s (b865585).
Both commits predate the checkpoint history, which was measured only [on one machine](#restart-and-catch-up).

## Storm

Each storm has 1,000,000 waits with one deadline, beside the 40,000 sends/s above. All are decided
within the target, as measured by reading 200 of the runs. **The targets for handlers and for live
latency are missed.** No wait was lost, early or repeated.

| | Sample decided, s | All handled, s | Live ack p50, p99, ms | Live handler p99, ms | Live sends refused |
|---|---|---|---|---|---|
| Target | 1 | 10 | p99: 50 | 250 | 0 |
| A storm | 0.29 | 24.9 | 57, 836 | 844 | 1.6% |
| With 1,000,000 closed runs passing retention | 0.34 | 26.0 | 66, 1,139 | 1,139 | 0.6% |
| With a node killed after 4 s | 0.43 | 25.4 | 79, 1,012 | 1,024 | 9.8% |

Half of the handlers had run after 10 s. The limit is CPU: the live load leaves a node about 0.4 cores,
and most nodes have no idle time during a storm. Refusals are `OVERLOADED`, which a sender can retry.
[journal/pacing-and-admission.md](pacing-and-admission.md) describes how the two loads share
a node.

By itself, the purge of a storm's 1,000,000 runs took 8.4 s, with a live ack p99 of 67 ms. During
another storm it took 37 s. Both times come from the sample.

**Those figures are from 3bf0d6d, in which a storm had a guaranteed share of a node.** It now
[gets only spare capacity](../docs/internals/scheduling.md#pacing), and so takes longer on a busy node.
That was measured at 9cde89e, only on three nodes of one core and on an oversubscribed machine:

```sh
NODE_CORES="0 1 2" WORKER_CORES=3-4 BENCH_CORES=5-7 TMPDIR=/dev/shm scripts/bench-local --runs 100000 \
  --steady-state --rate 10000 --warmup 18s --duration 32s --storm-runs 250000 --storm-at 3s
```

| Sample decided, s | All handled, s | Live ack p50, p99, ms | Live handler p99, ms | Live sends refused |
|---|---|---|---|---|
| 0.27; 0.40 | 26.1; 27.5 | 34, 283; 28, 141 | 455; 150 | 0; 0 |

The ack p99 of the three seconds before these two storms was 69 to 328 ms, so the runs do not show whether
a storm keeps the limit of 50 ms. In the first, the worker and the generator shared cores with other
jobs. The second had `--duration 25s`. No answer was wrong.

## HTTP

Each send is one HTTP/1.1 request to a random one of twelve nodes, on a keep-alive connection, with a
JSON body of 750 to 2,250 bytes. The target is 40,000 sends/s at ack p99 ≤ 50 ms. **It is missed on
separate machines:** VMs of 2 cores saturate at 31,000 sends/s, and VMs with spare cores for their
network hold the rate but not the latency. It is met on one machine without disks. No run had a wrong
answer.

### One machine

Twelve nodes of 2 cores on an idle 32-vCPU AMD EPYC virtual machine, with data in tmpfs, so fsync is
free. Three runs of d2b990a:

```sh
HTTP="--interface http --json-payloads --payload-size 1500 --payload-spread 0.5 --compressibility 0.6"
TMPDIR=/dev/shm WORKER_CORES=24-26 BENCH_CORES=27-31 \
  NODE_CORES="0-1 2-3 4-5 6-7 8-9 10-11 12-13 14-15 16-17 18-19 20-21 22-23" \
  scripts/bench-local $HTTP --http-threads 3 --runs 500000 --rate 20000 --warmup 16s \
  --duration 20s --surge-rate 40000 --surge-at 0s --surge-duration 20s
```

| Acked/s | Ack p50, ms | Ack p99, ms | Ack p99.9, ms | Server CPU a send, µs | Worker CPU, µs |
|---|---|---|---|---|---|
| 39,925; 40,041; 40,040 | 13; 13; 13 | 24; 23; 23 | 58; 30; 34 | 217; 217; 222 | 28; 27; 27 |

A bare Netty server takes 11 µs a request when saturated, and 37 to 44 µs at a node's rate. With 4 µs
for forwarding and the [roofline](#roofline) of a 256-byte send, the bound is about 82 µs a send. The
measured cost is 2.6 times that. The bound leaves out the larger payload, the starts that replace
finished runs, and the fixed cost of twelve nodes' turns.

### Separate machines

Commit 3bf0d6d, with `-J-XX:+UseTransparentHugePages -J-XX:+AlwaysPreTouch` and 8 GiB disks. Ten further
VMs of 4 cores each ran one worker and one shard (eight for the 2-core rows). Each row is one run or a part
of one, and nothing waited for a connection in the generator.

```sh
mailrun bench --addresses ADDRESSES $HTTP --http-threads 1 --runs 1000000 --rate 20000 --warmup 40s \
  --duration 720s --surge-rate 40000 --surge-at 0s --surge-duration 720s --max-in-flight 2000 \
  --split-at 30s,230s,250s,310s,350s,410s,430s --shards 10 --shard N --start-at T --json
```

| A node's VM | Offered/s | Condition | Seconds | Acked/s | Ack p50, p99, p99.9, ms |
|---|---|---|---|---|---|
| 4 cores, the node pinned to 2 | 40,000 | The whole run, with the next three rows | 720 | 39,993 | 37, 165, 309 |
| | 40,000 | None | 200 | 39,966 | 35, 141, 243 |
| | 40,000 | Nodes delay every packet by 2 ms | 60 | 39,984 | 50, 174, 272 |
| | 40,000 | Disks capped at 3,000 IOPS | 60 | 40,007 | 38, 217, 387 |
| 2 cores, 500,000 runs | 10,000 | None | 30 | 9,988 | 16, 83, 140 |
| | 10,000 | Nodes delay every packet by 2 ms | 30 | 9,971 | 29, 84, 125 |
| | 10,000 | Disks capped at 3,000 IOPS | 30 | 10,037 | 15, 50, 67 |
| | 20,000 | None | 40 | 20,025 | 43, 190, 330 |
| | 40,000 | None; at most 10,000 open requests | 45 | 31,080 | 190, 1,434, 2,114 |

Only the last row had refused (2.7%) or skipped (20%) sends. The 12-minute run took 293 µs of server CPU
a send, checked 8,885,636 runs, and filled the disks to 74 to 81%.

The VMs are joined by tunnels. At these rates a tunnel takes 0.9 to 1.5 cores of its VM, and on 2 cores
steal time takes up to 0.45 more. It also raises a round trip from 1.2 ms to between 8 and 15, and a send
has three. [journal/http-load.md](http-load.md) has the analysis.

## Hot and long runs

Commit `83b6980`, on 8 cores of a 32-vCPU AMD EPYC machine whose disk was shared with a fault test. One
run takes 5,000 sends/s beside 5,000 sends/s to 100,000 others, on three nodes of two cores. Each cell
lists its runs in order. Nothing was refused, and no answer was wrong.

```sh
WORKER_CORES=6-7 BENCH_CORES=6-7 scripts/bench-local --runs 100000 --rate 5000 \
  --hot-run-rate 5000 --warmup 15s --duration 20s
```

| Sends | Ack p50, ms | Ack p99, ms | Handler p50, ms | Handler p99, ms |
|---|---|---|---|---|
| Other runs | 9; 7; 16 | 29; 15; 40 | 10; 7; 17 | 30; 15; 43 |
| The hot run | 11; 9; 18 | 52; 19; 47 | 17; 12; 31 | 112; 34; 86 |

The hot run keeps up. Its handler latency covers the events since it last continued as new, which it
does after 100,000 events. **That can slow its neighbours for one second:** their ack p99 in that second
was 108, 20 and 97 ms.

A cold replay of 50,000 history entries, from the send to the step, on a worker with two cores:

| Worker | Replay, ms | Target of 1 s |
|---|---|---|
| Has replayed before | 400 to 683, in ten replays | Met |
| A new process | 808; 897; 688; 723; 870 | Met |

Later resumes use the cached handler and replay nothing.

```sh
make build && JAVA_HOME=$(scripts/find-jdk) mvn -q -Dquick -pl sdk -am test-compile
# The first call builds the history. Each further call is a new process with three replays.
taskset -c 6-7 "$(scripts/find-jdk)/bin/java" -cp 'sdk/target/test-classes:lib/*' \
  dev.mailrun.sdk.ColdReplayBenchmark 127.0.0.1:7421 long-run 3
```

## Overload

Commit `3bf0d6d`, on 8 cores of a busy machine of the same type. The nodes have one core each, so that the generator can exceed
their capacity: they held 24,000 sends/s for 15 s without a refusal, and did not hold 28,000. They are
offered 84,000 for 15 s, during which three groups of 1,000 waits time out. Each cell lists three runs.
No answer was wrong.

```sh
NODE_CORES="0 1 2" WORKER_CORES=3-4 BENCH_CORES=5-7 scripts/bench-local --runs 300000 --skew 0 \
  --no-replace --rate 10000 --warmup 20s --duration 28s --surge-rate 84000 --surge-at 3s \
  --surge-duration 15s --storm-runs 1000 --storm-at 6s,10s,14s --json
```

| | Target | Measured |
|---|---|---|
| Goodput, sends/s | 80% of capacity | 23,100; 26,100; 24,200 |
| The same, in the worst second | | 8,900; 9,600; 13,300 |
| Refusals, all `OVERLOADED`: p50, ms | Quick and retryable | 21; 20; 22 |
| The same: p99, with the client's retries, ms | | 150; 143; 102 |
| Ack p99 of admitted sends, over all 28 s, ms | | 254; 249; 241 |
| Timeouts decided within 100 ms, by one node's `mailrun_timer_lateness` | 99%: **met in two runs** | 100%; 68%, and all within 250 ms; 100% |
| Deadline to the last handler of any group, s | 5 | 0.44; 1.07; 0.57 |
| Largest handler backlog, which is in the first second | Bounded | 9,777; 8,401; 9,107 |
| Largest heap after a collection, MiB | Bounded | 192; 219; 121 |
| Seconds from the end of the surge until ack p99 is under 100 ms | 10 | 1; 0; 2 |

The run that was offered 28,000 acknowledged 20,000 a second, while the JIT compiler took a third of
each core.

The admission limit now shrinks more slowly in a mild overload. One run with that change (05f9fc1, data in
tmpfs) had a goodput of 25,600 sends/s, and 16,800 in the worst second. Refusals had a p50 of 20 ms, and the
ack p99 was 408 ms. Every group of timeouts was handled within 0.63 s, and the ack p99 was under 100 ms
after 1 s.

**A node failure still causes refusals if the remaining nodes lack CPU.** One of three such nodes was
killed at 9,000 to 10,500 sends/s, and restarted 15 s later. Five runs refused 0 to 22% of the sends,
depending on the machine's other load. [journal/pacing-and-admission.md](pacing-and-admission.md)
has these runs, and explains the admission limit.

## The store

One engine and its store, without replication, on a 32-vCPU AMD EPYC machine that other jobs shared.
Sends go to uniformly chosen shipments, completed runs are replaced, and none is purged. Each row is one
run with its files in tmpfs and compaction at normal priority; the first is from `167863f` and the others
from `0c05853`.

```sh
make build && JAVA_HOME=$(scripts/find-jdk) mvn -q -Dquick -pl storage -am test-compile
"$(scripts/find-jdk)/bin/java" -cp 'storage/target/test-classes:lib/*' \
  dev.mailrun.engine.RunRecordBenchmark /dev/shm/store 5000000 5100000 256 0
```

| Live runs | Sends | Payload bytes, compressible part | Reads on the leader, µs a send | Writes, flushes and compaction, µs a send and replica | Bytes to disk a send | Largest store |
|---|---|---|---|---|---|---|
| 5,000,000 | 5,100,000 | 256, 0% | 38 | 29 | 1,969 | 4.7 GiB |
| 5,000,000 | 5,100,000 | 256, 60% | 31 | 25 | 1,803 | 3.4 GiB |
| 1,500,000 | 1,500,000 | 1,536, 60% | 30 | 30 | 3,884 | 3.7 GiB |
| 600,000 | 4,000,000 | 256, 0% | 27 | 20 | 1,726 | 2.2 GiB |

The first row is ten minutes of one of twelve nodes at 40,000 sends/s. A node compacts its runs every 29
to 36 flushes, so a benchmark of under two minutes on a new cluster leaves out most of that cost.
[journal/compaction.md](compaction.md) has the store's roofline.

## Footprint

| | Target | Measured |
|---|---|---|
| Disk for an idle run, per replica | 300 bytes | 92 bytes, with 3M runs on a node (0c05853) |
| Heap | Independent of the run count | 16 to 18 MiB after a full collection, on idle nodes with 5M runs (3bf0d6d) |

After [the run on twelve nodes](#the-target-load-on-twelve-nodes), a node's process had 1.6 to 1.8 GiB resident,
and its disk held 4.0 to 4.6 GiB, with payloads and histories. Of that, the log is about 350 MiB. It
grows to 1 GiB while a peer is down.

## Restart and catch-up

Three nodes of two cores each held all of 5M runs, which is about one node's share of the target load. The
AMD EPYC machine was busy with other jobs, and the data was in tmpfs.

```sh
# Three nodes with --run-retention 2m --history-retention 2m, one worker, and:
mailrun bench --addresses ADDRESSES --runs 5000000 --steady-state --rate 10000 --skew 0 \
  --duration 40m --check-after 3s --run-retention 2m --timeout 120s
# Then SIGKILL one node, start it under taskset, and poll its /health/ready and /metrics.
```

Commit 9cde89e, three restarts a row. Times run from the launch. A node is *caught up* when it has under 1,500
unapplied entries and no leader reports a lagging follower. One core stands for a slow machine.

| The node's cores | Down for | Ready, s (target 10) | Caught up, s | Leads a partition, s | Ack p99 of the worst second, ms |
|---|---|---|---|---|---|
| 2 | No time | 3.8; 5.3; 4.6 | 3.8; 5.9; 4.7 | 7.1; 8.6; 7.4 | 557; 590; 803 |
| 1 | No time | 7.3; 9.4; 5.6 | **31.2; 16.5**; 7.7 | 10.0; 11.1; 8.9 | 1,696; 520; 420 |
| 2 | 20 s | **10.6**; 8.0; **10.5** | 13.1; 8.6; 11.9 | 14.2; 11.9; 14.6 | 104; 174; 137, without the failover |

One restart had 1,277 refused sends, and the others none. The checks during the load found no wrong answer;
the benchmark was stopped before its final check.

The node stores its leaders' [checkpoint history](../docs/internals/replication.md#constants), which here lasts for
roughly half a minute. **After a longer outage it executes the rest of the log, which is little faster than
the traffic.** [The journal](checkpoint-history.md) has the times without the history. These two
figures are from 9d445a8, which had none, without `--steady-state` and purges, and with the data on a disk:

| Event | Ready after, s | Ack p99 of the worst second, ms |
|---|---|---|
| Restart after 85 s, without a snapshot | 45 | 56 |
| Restart with an empty disk, 1.4 GB to refill | 47 | 102 |

A node that has just started is slower until the JVM has compiled its hot paths. At 40,000 sends/s on
three new nodes (167863f, idle machine, three runs), the ack p99 was above 100 ms in most of the
first 4 to 5 s. Its worst second had 221 to 465 ms with the AOT cache, and 803 to 1,024 ms without.

## Listings and parked runs

Commit `5fb798d`, on a 32-vCPU AMD EPYC machine that other jobs shared.

**Listings.** One node on 6 cores, with default settings and no other load, held 20,000,000 live
shipments from `mailrun bench --runs 20000000` and 95 other runs. Its 2.5 GB of data fitted in the
page cache. The table gives the range of three passes; CLI times include the JVM's start.

| Listing | Items | HTTP | CLI |
|---|---|---|---|
| No filter, pages of 100 | The first 50,000 | First page 3–11 ms, median 3–5 ms | |
| No filter, pages of 1,000 | The first 200,000 | First page 15–20 ms, median 17–19 ms | 0.6 s for 1,000 |
| `status=running`, pages of 1,000 | The first 200,000 | Median 17–18 ms, slowest 98–615 ms | |
| `status=cancelled` | All 20 | 241–721 ms | 0.7–0.8 s |
| `status=parked` | None | 234–252 ms | |
| `workflow=wait-sequence` | All 30 | 242–254 ms | 0.8 s |
| `startedAfter` | All 75 | 218–251 ms | 0.7–0.8 s |
| `startedBefore` | All 20 | 189–246 ms | |
| Dead letters | All 25 | 5–11 ms | 0.4–0.5 s |

A rare filter took one request, which seeks in each of the 16,384 slots. Eight clients, each with
its own range of start times, listed all 20,000,095 runs in 239 s, at a median of 94 ms per page of
1,000: 74 ms for their first 100 pages and 80 ms for their last 100.

**Parked runs.** Three nodes and two workers on 2 cores each served `mailrun bench --runs 20000
--rate 5000 --duration 125s --json`. After 40 s, 5,000 more runs were started within 2 s. They had
the same workflow name and workers, and their handler always threw. The figures are the median and
the maximum of the per-second p99 latencies of the healthy runs.

| Phase | Seconds | Ack p99 | Send-to-handler p99 |
|---|---|---|---|
| No failing runs | 39 | 10.6 ms, 28 ms | 10.9 ms, 30 ms |
| 5,000 runs start, fail five times and park | 4 | 14.7 ms, 34 ms | 15.2 ms, 34 ms |
| Parked | 74 | 11.0 ms, 24 ms | 11.3 ms, 24 ms |
| Parked runs are retried, after 10, 20 and 40 s | 6 | 16.3 ms, 20 ms | 16.7 ms, 21 ms |

No send was refused and no answer was wrong. In separate 20 s measurements, ack p99 was 10.2 and
11.9 ms without failing runs, 18.7 ms while they parked, and 10.5 and 23.6 ms with 5,000 parked. The
last had a p99.9 of 128 ms, whose cause is unknown.

With no other load, `mailrun resume --all` resumes 5,000 parked runs in 4.0 to 4.5 s (b4aa99c, three
runs), with 64 requests at a time.

## Scaling

Each run was made once, on separate virtual machines with 4 GiB of memory a core, with the default workload.
All but the twelve nodes of the target load were in three zones. The machines are joined by tunnels that use their own cores, and differ in speed by
a factor of 2 or more. Their clocks were kept within 7 ms of the history checker's.

The table covers the seconds before the first fault or change of each run. The first three rows have the
same load per node.

| Nodes | Live runs | Acked/s | Ack p99 of a second: median, worst (ms) | Server CPU a send, µs | Peer connections: median, max | Commit |
|---|---|---|---|---|---|---|
| 3 × 2 cores, 10 s | 0.5M | 10,029 | 39, 57 | | 2, 2 | `3bf0d6d` |
| [12 × 2 cores](#the-target-load-on-twelve-nodes), 600 s | 20M | 39,993 | 68, 451 | 275 | 6 to 11 | `3bf0d6d` |
| 120 × 2 cores, 70 s | 224M | 399,963 | 96, 244 | 215 | 11, 42 | `8b0022a` |
| [220 × 1 core](#245-machines), 38 s | 20M | 40,018 | 77, 96 | About 2,400 | 11, 44 | `5b49897` |
| 850 × 1 core, 37 s | 20M | 39,986 | 25, 29 | About 5,000 | 13, 69 | `2c60b72` |

The 120 nodes take the same rate per core as the twelve. They need less CPU a send, but their run is
shorter and purges nothing. The one-core nodes take only 182 and 47 sends/s each, which leaves little to
batch. An idle one uses 4% of its core.

### 120 nodes

Twelve 8-core machines ran the generators and 48 workers, of which one was killed every 5 s. The history
checker had 2 workers.

```sh
mailrun bench --runs 24000000 --rate 400000 --warmup 20s --duration 150s --busy-runs 240 \
  --timeout 120s --shards 12 --shard N --start-at T
```

**The sends went to 24M of the 224M runs, and only those were checked.** The other 200M come from an
attempt to run the whole benchmark on them. It started them in 320 s, but was aborted: starts to an
overloaded node were refused for over 120 s. The node on the slowest machine still led a partition then.

| Seconds | Fault | Result |
|---|---|---|
| 0 to 69 | None | No refusal. **Ack p99 misses its 50 ms** in every second. |
| 70 to 85 | 12 random nodes are paused | 8 of 480 partitions lose their majority. |
| 116 to 151 | 4 nodes lose power, and restart 13 s later | The same. |
| All 150 | | 397,962 acked/s; ack p50, p99, p99.9 of 36, 162, 893 ms; 0.5% refused |

The benchmark found no wrong answer in 34,815,026 runs. The history check found none in 78,384 runs, and
no violation of P7. It **failed on two slow sends** of 135,292: one took 2.4 s without a fault, against 2 s,
and one 5.2 s after the pause, against 5 s. Overloaded nodes had refused them six and nine times.

### 245 machines

This is the largest run whose history check is clean. It had 220 one-core nodes, 14 four-core machines with
600 workers, 10 two-core generators, and an 8-core machine for the
[history checker](../docs/internals/fault-runner.md#separate-machines) with 2 workers of its own. Commit `5b49897`. The 20M runs
started in about 45 s.

```sh
mailrun bench --runs 20000000 --rate 40000 --warmup 20s --duration 230s \
  --storm-runs 1000000 --storm-at 40s --timeout 120s --shards 10 --shard N --start-at T
mailrun verify record --nodes TWELVE_NODES --scale 0.5 --workers 2 --duration 235s \
  --worker-kill-interval 30s --output-dir run1
mailrun verify check --output-dir run1 --fault-log faults.log --clock-tolerance 7ms
```

One of the 600 workers was killed every second. Every fault struck all three zones. The table gives the
median of the 9 generators that were not cut off, and counts sends by their scheduled second.

| Seconds | Fault | Ack p99 of a second, ms | Timeouts decided within 0.1 s, 0.25 s, 1 s |
|---|---|---|---|
| 0 to 37 | None | 52 to 96 | 99.90%, 100%, 100% |
| 38 to 74 | 6 nodes lose power, and the storm comes 2 s later | 53 to 111; 465 at the loss, 252 in the storm | 99.88%, over 99.99%, over 99.99% |
| 107 to 149 | 25 random machines are cut off for 38 s: 22 nodes, 2 with workers, 1 generator | Up to 39,600 | 99.67%, 99.86%, 99.99% |
| 150 to 176 | None; the 22 nodes catch up | 54 to 106 | 98.71%, 99.45%, 99.99% |
| 177 to 229 | 6 nodes lose power, among them the leading controller | 52 to 251 | 99.62%, 99.99%, 100% |

The cut-off side held the majority of 24 of the 880 partitions. No send was refused outside the cut-off
and its recovery.

| Figure | Value |
|---|---|
| The 9 generators: ack p50, p99, p99.9 over all 230 s | 14, 87, 7,766 ms; 0.3% refused |
| All 10 generators | 14, 178, 14,877 ms; 1.2% refused |
| 1M timeouts with one deadline: the sampled runs decided, all recorded, all handled | 0.39 s, 4.05 s, 4.52 s |
| Live sends in the storm: ack p99, send to handler p99 | 186 ms, 758 ms |
| CPU of the leading controller's node, and of the median node, before the first fault | 44% and 43% of a core |
| Peer connections of a node before the first fault: median, p99, max | 11, 39, 44 |
| The most peer connections at any time: the controller, any node | 67, 165 |
| Client and worker connections of a node at the end: median, max | 67, 98 |
| The benchmark's check: 21,170,932 runs, 8,401,061 events, 1,000,000 timeouts | No wrong answer |

**The history check passed**, with its time limits, on 99,567 runs. It measured these maxima:

| Longest delay, ms | Send | Timeout decided | Handler has run |
|---|---|---|---|
| Without a fault | 1,267 | 200 | 618 |
| First power loss, with the storm | 1,135 | 2,818 | 2,869 |
| Cut-off, counted from its end | 2,341 | 961 | 1,567 |
| Second power loss | 829 | 764 | 828 |

**Ack p99 misses its 50 ms**, also without a fault. The median node's machine was 93% busy, of which the
node took 43 points. The rest includes the machine's tunnel.

### 1,000 machines

850 one-core nodes, 129 one-core machines with 600 workers, 20 two-core generators, and one machine for
the [history checker](../docs/internals/fault-runner.md#separate-machines) with 4 workers of its own. Commit `2c60b72`, without
the AOT cache. The 20M runs started in about 30 s.

```sh
mailrun bench --runs 20000000 --rate 40000 --warmup 20s --duration 200s \
  --storm-runs 1000000 --storm-at 40s --timeout 120s --shards 20 --shard N --start-at T
mailrun verify record --nodes TWELVE_NODES --scale 0.5 --workers 4 --duration 235s \
  --worker-kill-interval 30s --output-dir run1
mailrun verify check --output-dir run1 --fault-log faults.log --clock-tolerance 7ms
```

One of the 600 workers was killed every second. Every fault struck all three zones. The table gives the
median of the 16 generators that were not cut off, and counts sends by their scheduled second.

| Seconds | Fault | Ack p99 of a second, ms | Timeouts decided within 0.1 s, 0.25 s, 1 s |
|---|---|---|---|
| 1 to 37 | None | 20 to 29 | 99.94%, 99.98%, 99.99% |
| 38 to 75 | 10 nodes lose power, and the storm comes 2 s later | 22 to 48, and 191 in the storm | 78%, 99.7%, 100% |
| 107 to 145 | 100 random machines are cut off: 89 nodes, 7 with workers, 4 generators | Up to 37,000 | 99.82%, 99.92%, 100% |
| 177 to 200 | 10 nodes lose power, among them the leading controller | 19 to 56 | 99.96%, 99.99%, 100% |

The cut-off side held the majority of 140 of the 3,400 partitions. Those kept deciding timeouts, but
sends from the other side waited for the network, or were refused after 15 s.

| Figure | Value |
|---|---|
| The 16 generators: ack p50, p99, p99.9 over all 200 s | 7, 42, 12,780 ms; 0.3% refused |
| All 20 generators | 7, 9,634, 35,652 ms; 1.6% refused |
| 1M timeouts with one deadline: 200 sampled runs decided, all recorded, all handled | 1.08 s, 1.30 s, 2.54 s |
| Live sends in the storm: ack p99, send to handler p99 | 152 ms, 635 ms |
| CPU of the leading controller's node, and of the median node | 27% and 24% of a core |
| Peer connections of a node without faults: median, p99, max | 13, 40, 69 |
| The same during the cut-off; the maximum is the controller's | 32, 65, 204 |
| Client and worker connections of a node: median, max | 42, 68 |
| The benchmark's check: 21,120,146 runs, 7,377,011 events, 1,000,000 timeouts | No wrong answer |

**The history check was not clean.** It found no wrong answer in 99,565 runs, but 57 missed time limits:

| Violations | Limit | Cause |
|---|---|---|
| 12 | P7: a handler runs within 5 s of its timeout. They took up to 60 s. | A node and a worker disagreed about the worker's credits. That is fixed in `0bd21bf`. |
| 44 | A send takes 2 s. They took up to 3.1 s. | All were in the recorder's first 10 s, in which it connected to 850 nodes. The cause is not established. |
| 1 | A timeout is decided within 1 s. It took 1.8 s. | Its leader's machine stalled for seconds, with no injected fault. |

The storm also missed its limits of 1 s for the decision and 50 ms for live sends. The run has not been
repeated at this size since the fix, so **no clean check exists above 220 nodes**.

## Changing the cluster under load

Nodes have 2 cores. `mailrun verify record` ran beside the benchmark. No run had a wrong answer, and the
history check passed each time with its time limits.

### Growing and shrinking

Nine nodes join three, and six of the twelve are then removed. There are 500,000 runs. Commit `3bf0d6d`.

| Sends/s | To 12, to 6 nodes | Ack p50, p99, max (ms) | Seconds with p99 above 100 ms | Worst second (ms) |
|---|---|---|---|---|
| 10,000 | 72 s, 69 s | 15, 62, 422 | 11 of 165 | 315 |
| 5,000, with `-J-XX:+AlwaysPreTouch` | 71 s, 45 s | 10, 39, 226 | 1 of 155 | 110 |

**The target of 100 ms in every second is missed.** At 10,000 sends/s, the moves nearly saturate the three
old nodes. No send was refused. Each node ended with the same number of leaders, and a load within 7% of
the mean.

### Restarts and failures

Twelve nodes hold 20M runs and take 20,000 sends/s. None of these events caused a refusal.

| Event | Ack p99 of a second: median, worst (ms) | Latest timeout decision (ms) | Commit |
|---|---|---|---|
| All 3 controllers are killed for 20 s | 50, 766 | 433 | `3bf0d6d` |
| One zone is killed for 20 s, 10 s after the controllers restarted | 62, 864 | 900 | `3bf0d6d` |
| A node with 5M runs (633 MiB) is destroyed | 61, 819 | 412 | `3bf0d6d` |
| One zone is paused for 15 s | 56, 1,294 | 1,222 | `b5cc7c0` |
| Rolling restart, one node every 15 s | 49, 272 | 324 | `b5cc7c0` |

- The destroyed node's replicas were restored after **83 s**. That includes 10 s of node timeout and a
  `--repair-delay` of 30 s.
- The last two rows had eleven nodes, because a machine was lost before that run. Killing the three
  controllers of those eleven stopped three partitions until they were back, and 29,299 sends were refused.
  [Operations](../docs/operations/failures.md) explains why that takes twelve nodes.
