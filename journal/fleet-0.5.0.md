# The brief's load on many machines, with 0.5.0

## Questions

One machine of 32 cores answers none of these: the nodes alone need 24 to 1,000 cores, and would share one disk and one kernel.

| Question | The smallest cluster for it |
|---|---|
| Do twelve aged nodes with disks of 3,000 operations a second and continuous backups carry 40,000 `long` sends/s? 0.4.0 refused 18% | Twelve machines of two cores, four for the backups, two for workers and a generator |
| Do 204 one-core nodes keep the time limits through the storm and the faults that 0.4.0 failed, with thousands of races a second? Can one of their backups be restored? | 204 machines, and about 20 for 600 workers, the generators, the recorder and the backups |
| What breaks first on 1,000 nodes? No release since 0.1.0 has run on so many | 200 machines of five cores with five nodes each, and the same 20 |

The second question needs a second run. The first repeated three steps, which must be settled before 1,000 nodes are worth their cost, and it had no backup under load.

## Method

The machines are virtual, differ in speed by up to a factor of 2, and tunnel their packets with their own cores. Nodes have TLS, three zones, default settings and continuous backups to MinIO.
Chrony keeps all clocks within 0.1 ms of the recorder's by its own estimate. A sampler reads `/proc` every 5 s; "network" is a machine's busy time outside the nodes' processes.
**Each figure is one run, on other machines than those of 0.4.0, so none isolates a change.**

## Twelve aged nodes

At 2c9687ad, for 25 core-hours with a rehearsal of the other runs' scripts. Each node had two cores, a memory limit of 2 GiB, 3,000 disk operations and 125 MiB a second, 6.4 GiB of live runs and 50M closed ones.
So the memory was a third of the live bytes, as in [the runs of 0.4.0](fleet-load.md#twelve-aged-nodes). The first full backup, which took 260 s, ended before the disks were limited and the load began.

```sh
mailrun bench --manifest manifest.json --workload long --rate 25000 --warmup 60s --duration 360s \
  --surge-rate 40000 --surge-at 60s --surge-duration 300s --split-at 60s,180s --check-every 20
```

| | Ack p50; p99; longest, ms | Refused | Handler p99, ms | Server µs a send (limit: 30) | A node's share of its cores: half; 90%; the last | The median machine's time: node; network; disk wait; host; idle, % | Its reads; writes a second |
|---|---|---|---|---|---|---|---|
| 25,000/s, 60 s | 15; 72; 393 | 0 | 182 | 352 | 36; 46; 46% | 35; 16; 2; 1; 38 | 415; 1,195 |
| 40,000/s, the first 120 s | 18; 130; 700 | 0 | 725 | 282 over all 300 s | 47; 55; 55% | 47; 18; 2; 4; 25 | 635; 1,354 |
| 40,000/s, the next 180 s | 23; 159; 1,114 | 0 | 1,012 | | | | |

**None of 13.5M sends was refused, against 18% with 0.4.0,** and 304,805 checked runs were right. The newest backup was at most 72 s old in samples of 15 s. The p99 targets of 50 and 250 ms are missed.
Reads fell from 1,300 to 2,950 a second to at most 749, so no disk was at its limit. The worst machine lost 21% of its time to its host; why the last sends were last was not traced.

## 204 nodes

One core each, 20M live `short` runs, 40,000 sends/s, and 600 workers of which one was killed each second. A storm of 1M was followed by a power loss of six nodes, a cut of 22 nodes and 60 workers
for 38 s, and a power loss of six nodes with two controllers. The recorder had run for a minute against another cluster. Its two workers were cold, and one was killed every 30 s.

```sh
mailrun bench --runs 20000000 --rate 40000 --warmup 30s --duration 240s --storm-runs 1000000 --storm-at 45s \
  --unrelated-timeouts 8000 --timeout 120s --check-every 10 --shards 8 --shard N --start-at MS
mailrun verify record --scale 0.5 --rate race=3500 --workers 2 --worker-kill-interval 30s --warm-up-nodes ...
mailrun verify check --fault-log faults --clock-tolerance 10ms
```

### The first run, at ef7a4d81

It cost 162 core-hours, about half of them through the failures below.

| What happened | Cause | Change |
|---|---|---|
| `cluster init` failed for three minutes | [Waiting nodes saturated the seeds](bugs/waiting-nodes-saturate-seeds.md). I restarted them with 25 seeds | Fixed |
| No backup ended under load | [The uploads timed out together](bugs/slow-location-gets-no-backup.md) | Fixed |
| Three steps were repeated | [A new leader did not wait for a cold worker](bugs/handover-repeats-steps.md) | Fixed |
| 11,500 handlers were late, by up to 28 s, and 79 nodes became `no_workers` | The recorder began 9 s before the storm. 106 handshakes of its two workers timed out | Such a timeout no longer counts against the node |
| The recorder did not end | Its scenario `combined` reads the whole change feed, which had over 20M changes. After 13 minutes I cut it off from the nodes, so **all 607 checks of the feed failed, and say nothing** | The later runs leave that scenario out |

Apart from the steps, no answer was wrong in 2.1M runs of the benchmark, or in the recorder's 880,000. Those were read back partly after a power loss of all nodes.
That came without load, because my benchmark command was invalid. A backup from after it was restored into 27 nodes of two cores in 202 s. The counts of all 22,113,248 runs by workflow and status equalled the source's; no run was compared.

### The second run, at 1013c7e5

It cost 66 core-hours, and lasted 200 s in place of 240. The first power loss came 6 s after the storm's deadline. **No answer was wrong** in 2.1M runs of the benchmark or 736,000 of the recorder, and no step was repeated without a fault.
The check still failed on time limits: 16 of 820,995 sends and one decision. The eight sends that it printed began within a second of that power loss, and the decision in the storm. P7 held.

| Bug | 0.4.0 | First run | Second run |
|---|---|---|---|
| F1, the storm: live ack p99; sampled waits decided; all handled | 2.1 s; 5.4 s; 9.0 s | 987 ms; 1.5 s; 13.2 s | 268 ms; 0.49 s; 11.4 s |
| Live send-to-handler p99 in it; the latest timeout of another workflow on the same workers | ; 5.1 s | 5.2 s; 5.3 s | **5.8 s; 6.0 s** |
| F2, after the cut: the longest send; handler | 6.5 s; 6.7 s | 3.4 s; 2.4 s | At most 2.0 s; 1.5 s |
| F3, a start of all: HTTP; ready, for half; 90%; the last | 15; 21; 38 s. 27; 27; 44 s, under load | 8.7; 10.0; 17.0 s. 12.0; 15.0; 18.6 s, without load | Not run |
| F4, verdicts of `no_workers` | 187 | 79 | 0 |
| F5, the oldest that the newest backup was | 210 s without one | Over 600 s | 67 s through the faults. 104 s while 330,000 runs a second started |
| F6, `count --by-workflow`; `list --status parked`; `--overdue` | 11 to 18; 25; 24 s | 4.0; 1.6; 1.7 s, without load | Not run |

F2's last figures are the recorder's longest outside the faults. The [window of paced tasks](task-window.md) came after both runs.

**Thousands of races a second were not reached.** The recorder began 3,500 such runs a second, but on average only 555 and 235 events came within 5 ms of their deadline.
A send took 42 to 81 ms, and cluster time trailed by 16 to 29 ms at the median and over 120 at p99. The poller's burst of requests probably widens the interval; that was not traced.

| Where the time goes, second run | Measured | The limit | Half; 90%; the last | The median machine's time: node; network; disk wait; host; idle, % | Why the last were last |
|---|---|---|---|---|---|
| A send without a fault | Ack p50 30 ms, p99 115 ms. The first run had 33 and 93, mostly without the recorder | Two round trips and an fsync: 5 ms | | 32; 23; 1; 4; 41 | Not traced. The linger is up to 32 ms, and the worst machine lost 30% to its host |
| Its CPU | 1,680 µs and 3.2 data segments; 1,328 and 2.9 without the recorder, in the first run. The targets are 1,000 and 1.5 | 30 µs | A node's share of its core: 32; 42; 52% | With no load, the node takes 8 and the network 11 | |
| The storm | Recorded in 2.0 s, handled in 11.4 s | 1M tasks at 30 µs on 204 cores: 0.15 s | A handler began after 3.6 s (half) and 7.6 s (99%) | 52; 27; 0; 14; 4 | All were busy, and tasks queued in the workers |

## 1,000 nodes

At 38ba66a6 with the fix of 7b6bd9bd, for 357 core-hours. Two hundred machines of five cores had five nodes each, which were sized for one core. The load and the workers were as above, for 180 s, with 1,000 races a second.
The faults were a power loss of 30 nodes 17 s after the storm's deadline, a cut of 100 nodes and 60 workers for 36 s, and a delay of 100 ms on ten nodes for 30 s. Five nodes had no AOT cache.

**The first start had no cluster time,** through [a bug in my fix of the clock poller](bugs/fleet-f3-clock-poll-never-connects.md). I replaced that class on the machines, and started the nodes again.

**No answer was wrong** in 2.1M runs of the benchmark or 223,000 of the recorder. No send was refused, no node became `no_workers`, and P7 held. The check failed on 25 of 312,882 sends, which took up to 3.8 s.
The eight that it printed were in the recorder's first two seconds, when each of its twelve entry nodes first connected to all others.

| | Measured | The limit | Half; 90%; the last | The median machine's time: node; network; disk wait; host; idle, % | Why the last were last |
|---|---|---|---|---|---|
| A send without a fault | Ack p50 14 ms, p99 53 ms; handler p99 138 ms | 5 ms | | 27; 16; 7; 3; 45 | Not traced. The worst machine lost 64% to its host |
| Its CPU | 6,806 µs and 14.8 data segments, at 40 sends a second on each node | 30 µs | The nodes' share of a machine: 27; 32; 47% | | |
| The storm | Recorded in 0.33 s, handled in 8.4 s. Live ack p99 73 ms, and live handler p99 2.4 s, at most 5.05 s | 0.03 s on the nodes | A handler began after 3.5 s (half) and 6.8 s (99%) | 46; 17; 5; 2; 27 | The nodes had idle time, so probably the workers' 60 cores |
| The power loss | The longest send 0.95 s, and handler 0.88 s, at the recorder | An election: 1 s | | | |
| The cut | 1.6 s and 1.6 s. The benchmark's longest send took 2.6 s | The same | | 27; 14; 6; 3; 46 | |
| A power loss of all, with 21M runs and no load | A start was acknowledged 10 s after the median node's start | About 10 s | HTTP after 5.3; 6.4; 8.9 s. Ready after 10.6; 11.6; 12.7 s | | They waited for cluster time |

The newest backup was at most 76 s old in samples of 22 s. Counting 21M runs by workflow took 3.0 s, and the two listings 1.4 s each. In the 20 s after the power loss of all, `count` failed twice with "No leader answered".
Cluster time trailed by 42 ms at the median, so only 58 events a second came within 5 ms of their deadline.

## What stands in the way

| Obstacle | Measurement |
|---|---|
| A node's first requests to hundreds of others wait for their handshakes | The 25 sends and the two counts on 1,000 nodes |
| A failover amid a storm, on machines without idle time | Sends of up to 4.6 s on 204 nodes; the limit is 2 s |
| A lightly loaded node pays for packets and syncs, not for sends | A node's CPU is 0.32 of a core at 200 sends a second, and 0.27 at 40. At 40 it sends 590 data segments and writes 1,000 times a second |

All four clusters together cost 610 core-hours, and each was given back.
