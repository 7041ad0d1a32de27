# The peak day on 48 machines

## Question

Do 48 machines of two cores in three zones carry 125,000 `long` sends/s through the loss and return of a zone, and 200,000/s, while workers
crash and a million waits expire? Where does the time go, and what is the machines' own floor? The nodes alone need 96 cores, so one machine cannot answer it.
The smallest cluster for it adds six generators and six machines of workers, each with eight cores, once the nodes are preloaded.

## Method

The nodes had default settings, TLS and 8 GiB each. They held 3M live `long` runs and 800M closed ones, which is 4.8 GiB and 50M on each.
Every condition of an aged cluster held except the memory limit: four times 8 GiB of live runs do not fit disks with 24 GB free.
Seventy-two workers ran without the optimizing compiler, and one was killed each second. Workers and generators were outside the zone that was cut off.

```sh
mailrun bench --manifest manifest.json --workload long --rate 125000 --warmup 120s --duration 420s \
  --split-at 90s,100s,150s,190s,240s,300s --storm-runs 1000000 --storm-at 245s \
  --surge-rate 200000 --surge-at 300s --surge-duration 120s --check-every 20 --shards 6 --shard N --start-at MS --json
```

**The floor** is a probe beside the load, at 150 requests a second. A datagram of 1 KB goes from a generator to a random node, which forwards it to one machine in each other zone.
All three write and sync it, and the first follower's answer completes it. It has no queue, TLS or state. A lost datagram is not counted, so it says nothing about the zone that is cut off.
A sampler read `/proc/stat`, each thread's `schedstat` and the node's metrics every 5 s. Machines differ in speed by up to a factor of 2, and all traffic passes through tunnels.

## Where the time goes

The first run, at c1346845, for 52 core-hours. No answer was wrong in 1.5M checked runs with 72M events.

| | Measured | The limit, and how it is counted | Half; 90%; the last | The machines' time, in % | Why the last were last |
|---|---|---|---|---|---|
| **A send at 125,000/s** | Ack p50 26 ms, p99 134 ms | The floor: p50 6.7 ms, p99 41 ms. On idle machines, 5.2 and 21 | At the leader: p50 15 ms, p99 90 ms. The nodes' own p99: 50; 178; 243 ms | Node 43, network 25, disk wait 2, taken by the host 8, idle 21 | Slower machines. Four nodes had 56% of the sends over 100 ms, and the worst lost 53% of a core to its host |
| Its CPU | 331 µs in the nodes, and about 195 in the network | 30 µs: a prototype's 15 with three fsyncs, and 15 for what it lacks | A node's CPU: 86; 96; 99% of a core | Of a node's 86: loop 32, I/O loop 18, store 15, log 7, the rest 14. The loops also waited 30 and 36 for a core | |
| Send to handler | p50 39 ms, p99 1.6 s | Two trips of the floor and a task: about 15 ms | | | Probably more work. The busiest runs get about 150 events a second, and each needs a commit of its own; not isolated |
| **A zone is cut off,** from 4 s on | Ack p50 66 ms, p99 639 ms; 1.2% refused; longest 7.9 s | The floor: 8.6 and 58 ms. An election: about 1 s | The survivors' busiest four had p99s of 400 to 760 ms at the leader | The survivors were 14% idle, and the busiest 3% | More work: some led 9 to 12 partitions, where 6 is the mean, and wrote the missed checkpoints to disk, 60 MB/s in place of 35 |
| **It returns** after 60 s | Ack p50 87 ms, p99 614 ms; 0.7 to 1.2% refused for 140 s; longest 10.4 s | 60 s of one node's checkpoints are about 1 GB. At twice the live rate, 60 s | Caught up after 48; 245; 293 s | The returned machines were half idle, and their leaders saturated | Waiting for others. A node led nothing until all twelve replicas were current, and two were overtaken by log truncation and needed snapshots |
| **A storm** of 1M | Decided in 1.4 s, handled in 19.4 s; live p99 1.1 s, 2.6% refused | 1M tasks at 30 µs on the 20 idle cores: 1.5 s | Recorded after 15; 20; 20 s, in samples of 5 s | Node 55, network 22, disk wait 1, host 11, idle 11 | More work: the last had up to 35,000 each, where 21,000 is the mean. Three nodes were still catching up |
| **200,000/s** for 2 minutes | 192,000/s acknowledged; p50 109 ms, p99 856 ms; 3.9% refused; 267 µs | The floor: 7.5 and 55 ms | The nodes' own p99: 461; 918; 2,292 ms | Node 54, network 23, disk wait 1, host 12, idle 9 | All were busy. The store's thread waited for a core twice as long as it ran |

"Network" is the machine's busy time outside the node's process: the tunnel, the virtual device's driver, and the two small probes.

**The machines were busy, so each needs less to do.** About 10 KB leave a leader for each send of 1 KB, 29 MB/s for each node, and most of it is checkpoints: a follower gets the
run's whole record again. On these machines bytes cost more than half as much CPU as the node does. On an ordinary network they would cost far less, so I did not tune for it.

**The return of a zone was waiting,** and that is a matter of coordination. [The return of a zone](zone-return.md) has the changes.

A wrong guess: the kernel counted 27,000 TCP segments a second on each node, and I first took that for the node's packets. It sent 4,400. The rest are the tunnel's own.

## The second run

At a69a4333, with [the changes of the catch-up](zone-return.md) and [no I/O loop on two cores](send-cost.md), on other machines, for 54 core-hours. No answer was wrong in 1.5M checked runs.
**Two runs on different machines isolate no change.** The hosts took more this time: 10% of the nodes' CPU in place of 8, and the floor's p99 was 68 ms in place of 41.
Two nodes finished their preload so late that the repair had begun, so zone a was also moving replicas until the end, which the first run was not.

| | First | Second |
|---|---|---|
| 125,000/s: ack p50; p99, ms | 26; 134 | 24; 189 |
| The floor: p50; p99 | 6.7; 41 | 7.0; 68 |
| The nodes' own p99: half; 90%; the last | 50; 178; 243 | 66; 225; 845 |
| The machines' time: node; network; disk wait; host; idle, in % | 43; 25; 2; 8; 21 | 40; 24; 3; 10; 23 |
| Server µs a send | 331 | 304 |
| The cut: longest send | 7.9 s | **3.5 s** |
| Its last 50 s: p50; p99; refused | 66; 639; 1.2% | 47; 500; 0.6% |
| The 40 s from the return: p50; p99; refused; longest | 87; 614; 0.7%; 10.4 s | 48; 492; 0.4%; 2.7 s |
| The next 50 s: p99; refused | 627; 1.2% | 233; 0.05% |
| Returned nodes lead again: half; 90%; the last | 54; 254; 269 s | **14; 24; 39 s** |
| They have caught up | 48; 245; 293 s | **27; 59; 64 s**, without a snapshot |
| The storm: decided; handled; live p99 | 1.4 s; 19.4 s; 1.1 s | 0.3 s; 12.5 s; 1.2 s |
| 200,000/s: acknowledged; p50; p99 at the leader; refused | 192,000; 109; 557; 3.9% | 196,000; 59; 445; 1.3% |

In the second surge, one generator lost 3.3 of its 8 cores to its host and skipped 0.5% of all sends, so the senders' p99 was 3.6 s. Ten minutes were not run, since two already refuse sends.
The last nodes at 125,000/s were one that lost 59% of a core to its host, and one that waited for its disk for a third of a core.

**Cost against size.** Three further machines ran the same load for each node beside it: 7,812 sends/s, 187,500 live and 50M closed runs, and six workers.
A send took 274 µs there and 304 on 48 nodes, so the ratio is **1.11**, against a target of 1.5. Their ack p99 was 46 ms in the first 90 s and 79 ms in the next 330, without a refusal.

## What stands in the way

| Obstacle | Measurement |
|---|---|
| These machines cannot give a p99 of 50 ms at this load | The floor alone has 41 to 68 ms, and 21 when idle. The median send is 3.4 times the floor |
| Two zones lack the CPU for three zones' load | Machines are 77% busy before the cut. The survivors then have 14% idle on average |
| A send costs ten times its roofline here | 304 µs, and 185 in the network. It is 130 on one machine at ten times the rate for each node, and 239 here at 200,000/s, so small batches are much of it |
| Followers get whole records | 10 KB leave a leader for each send, against about 3.5 for the event's copies. [Patches](appending-runs.md) lost on reads before |
| The busiest runs | Each event needs a commit of its own, about 25 ms here, and [P4 forbids pipelining them](sequential-latency.md#a-busy-run) |
