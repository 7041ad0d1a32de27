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
