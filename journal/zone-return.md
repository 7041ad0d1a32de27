# The return of a zone

## Problem

On 48 machines, b9cf1b6 made sends wait up to 37 s when a zone returned from a cut of 60 s, and refused 13,137 as unavailable.
Two zones were healthy throughout.

All runs below used seven cores of an AMD EPYC machine whose other 25 were busy, without the server's AOT cache. Its noise alone gave
seconds with an ack p99 of 100 to 200 ms. [The last section](#the-return-on-48-busy-machines) has the next run on 48 machines.

## Clients and admission

Six nodes in three zones had 120 partitions and eight clients. One zone was cut off for 5 s. While it took its leaderships back, a loaded
node of another zone was stopped for 40% of every 40 ms, for 28 s.

| Cause | Change |
|---|---|
| A client had one failover period and one retry budget. Each returned leadership renewed both, so it retried against the overloaded node until its timeout. | `RetryBudget` and `CommandWindow` belong to a partition's `Route`. |
| A route that an overdue answer had suspended stayed suspended while its probes got `OVERLOADED`, and sends waited behind them. | That answer comes from a leader, so it resumes the route. |
| Admission went by the order of arrival, so a connection that was read last got nothing. | A reserve as large as the limit, which the active connections share equally. |
| A command in doubt cannot end with a refusal. It competed with new commands, and one lost 30 times in a row. | It is marked, and may use the whole reserve. |

| Build | `unavailable` | Unknown outcome | Longest send, s | Acknowledged |
|---|---|---|---|---|
| Before | 50,664; 0 | 10,059; 0 | 15.3; 14.1 | 158,000; 206,000 |
| The first three changes | 0; 0; 143 | 0; 0; 140 | 9.1; 9.7; 15.1 | 209,000; 230,000; 156,000 |
| All of this entry, and leadership by capacity | 10 | 16 | 15.0 | 202,000 |

The runs did not alternate strictly. The third of the middle row had tracing, on a far busier machine, and led to the fourth change.
One more run of that row shared its cores with a simulation, and had no `unavailable`, but sends of 14.6 s. Two more of the last row did not
reach the throttling within their timeouts. **The mass failure is gone, but an overloaded partition can still hold a few sends for 15 s.**

The changes were not measured one by one on that cluster. Each has a unit test, and the simulator's `zone-overload` failed in
six of six seeds before the first three.

| Option for fair admission | Verdict |
|---|---|
| A dynamic threshold: a connection may hold a multiple of the free room | Not built. When a turn answers the whole queue, the first connection read takes 8/9 of it, the second 8/81, and so on. |
| An equal share for each active connection | Not built. A hundred quiet gateways would cut one busy client to a hundredth of the limit. |
| Queue the excess, and serve connections in turn | Not built. It holds the memory and the delay that admission is to bound. |
| **The order of arrival, and then a reserve in equal shares** | Chosen. One client still gets the whole limit, and each is sure of its share. The queue can be twice as long. |

**What remains.** A trace of every send that took over 3 s showed two causes. Admitted commands waited 3 s on the throttled node. That node
also declared itself slow and pushed its leaderships away, and each successor first had to execute the same backlog. In the last run,
the controller moved leaderships back and forth between two saturated nodes, one of which had 3 s of entries to apply.
[Handing over a backlog](prepared-handover.md) deals with the pushes.

## Catch-up

Three nodes of one core, each a zone, got 3,000 sends/s. One was cut off for 20 s. All traffic shared one queue of 200 Mbit/s, of which
it needs about 130. The figures are those of the 30 s from the return, or of 20 s in the first run.

```sh
tc qdisc add dev lo root tbf rate 200mbit burst 256k latency 1s  # In a network namespace
ZONES="a b c" ZONE_CUT=c scripts/bench-local --runs 20000 --rate 3000 --warmup 5s --duration 55s --fault-at 5s --fault-duration 20s
```

| Build, alternating | Ack p50, ms | Ack p99, ms | Caught up after, s |
|---|---|---|---|
| Unpaced | 274, 264, 309 | 549, 553, 627 | Over 20; about 26; 31 |
| `CatchUpPacer` | 29, 81, 70 | 210, 352, 387 | 26, 29, 28 |
| With the fastest proposal of a tick as its signal, as committed | 50 | 272 | 24 |

No send was refused. The target of 100 ms is missed on this link. A full queue did not even make the catch-up faster.
Without the limit on the link, the unpaced catch-up of 30 s at 5,000 sends/s took 3.5 s, and the 25 s from the return had a p99 of 97 ms.
The paced one took 5.9 s, with a p99 of 140 ms. That is one run each, an hour apart, with p99s of 90 and 96 ms before the fault. The paced run
also refused 668 sends as overloaded in the first 10 s of the cut.

Snapshots already yielded, through a pause of two round trips after each chunk, and are unchanged.

| Attempt, one run each | Result |
|---|---|
| Pace only the checkpoints, at no less than twice their live rate, on 150 Mbit/s | No gain: p99 4.1 s against 3.5 s, and 8,000 refusals against 8,900. |
| Also hold back cached entries, of which each group could send 4 MiB at once, on 200 Mbit/s | No gain: 537 against 549 ms. I had taken that burst for the cause. It is kept because it bypassed the pacer. |
| Reserve time instead of bytes | From reading: one large checkpoint at the lowest rate would block all others for seconds, however the rate grew. |
| **A floor of 1.25 times the live rate, and a longer memory** | The second row above. The floor of 2 had filled the link by itself. A long queue also leaves ticks without a proposal or a send, which had raised the rate, and the baseline from 9 to 76 ms. |

The price of the floor is that a node whose leaders have no spare capacity takes four times as long to catch up as it was away. In the cluster of the
first section, whose leaders are saturated, the zone led again after 30 s, and once later, against 9 s without the pacer. I suspected that jitter in the mean
latency kept the rate at its floor, and changed the signal to the fastest proposal. That did not shorten it.

## Readiness

A follower already asked for a leadership only when it had caught up, had warmed up and had executed that group's log for 2 s. It did not
check for workers: a node looked for them only once its runs were waiting. It now asks the leader to refer one for each workflow that has
an active build in the partition, and asks for the leadership once they are attached. In the simulator's `zone-return`, a zone that workers
could not reach yet had led in four of six seeds.

A transfer itself is unchanged. The longest send of a return took 8 ms in the mean of four simulated seeds. Letting the candidate hold
requests until it serves would save a client one probe interval of 10 ms and one commit, and was not built.

## Timeouts on cold, busy cores

`verify faults` misses its decision p99 of 100 ms on seven cores, whatever the fault. In a run with `kill-node` (145 ms), 294 of the
first five seconds' 2,600 timeouts were over 100 ms late, before any fault, and one of 12,000 from the 22nd second on.

| `--faults kill-workers`, one run each | Decision p99, ms | Send p99, ms |
|---|---|---|
| Default | 355 | 1,791 |
| `--cores 1` for the nodes | 200 | 1,162 |
| Only the first-tier compiler, in all six JVMs | 72 | 610 |

So the cause is the compilation of six cold JVMs at once: profiling code, and the optimizing compiler beside it. Even in the last run, the first
seconds used 6.5 of the 7 cores, and the three node loops together ran for 1.05 s and waited 1.64 s for a core in each second. Timers and
pacing are not at fault. That option is no fix, because a warm node needs the optimizing compiler. It [stays open](bugs/k20-limits-without-spare-cpu.md).

## Goodput under overload

Admission does not explain why 0.4.0 acknowledges 10 to 16% fewer sends than 0.3.0. `CommandLimit` and `CommandWindow` were the same in both, the nodes
are saturated, and 15% more CPU a send is 13% fewer sends. A larger limit only seems to help. Three nodes of one core, offered 25,000 sends/s for 10 s:

| Limit under overload, alternating | Acknowledged a second | Send-to-handler p50 | Server cores |
|---|---|---|---|
| As it is, 1,024 | 10,800; 10,300 | 0.18 s; 0.20 s | 2.99 |
| That of bursts, 6,144 | 18,000; 22,400 | 4.6 s; 4.2 s | 2.99 |

I first took that for a doubled goodput. But the workers used about the same CPU, and the handlers' backlog grew throughout.

## The return on 48 busy machines

`long` ran at 125,000 sends/s on 48 machines of two cores, which were about 80% busy. A cut of 60 s gave an ack p99 of 640 ms, against 134.
The return had 614 ms, a longest send of 10.4 s, and refused about 1% for over 140 s. **The changes below were made from that run's logs,
and measured only on virtual time.**

| In the logs | Cause | Change |
|---|---|---|
| The returned nodes were half idle, and led nothing for 27 to 290 s | The pacer served all groups in turn, so all finished last. A node led nothing until its last group was current | The shortest backlog goes first. A node that only waits for its leaders reports that it accepts leaderships |
| Two snapshots of 800 MB, both from one node | Only a leader kept the log for a voter that was behind. That node led nothing for 10 s, truncated, and took its groups back | A follower keeps the entries of its retained checkpoints. The limit follows the replicas' size and the free space |
| Nodes with 10 to 12 leaderships refused most | A `slow` neighbour had given them all its groups. With narrow copysets and a zone away, it has only two successors | While most groups need a node for their quorum, only a stall makes it `slow` |
| Twelve surviving nodes lost capacity during the return, and kept few leaderships for minutes | They compared themselves with idle peers, which were half of all | Peers that catch up do not count |
| Sends of over 5 s, while no leader took over 2 s to answer a send that it had admitted | Probably transfers, see below | An unfit leader transfers only to a follower that gets entries as they are appended |
| Not visible; found by reading | If the other follower missed one checkpoint, the returning one counted as needed for the quorum and was not paced. So overload switched the pacer off | Only the nearest of the followers that are behind counts |

I first blamed the fixed 1 GiB for the snapshots. The sender's ten seconds without a leadership are the likelier cause, and a larger limit alone would not have helped.
The flapping between `catching_up` and `fit` moves no preferred leader. It only kept a node from receiving one, which a follower that briefly lacks entries no longer does.

### Each change's gain

These are deterministic tests of three nodes, with and without the changes. Each depends on one change. `PacedCatchUpTest` has one leader of four groups, whose pacer stays at its floor, and an outage of 10 s.

| Change | Measure | Before | After |
|---|---|---|---|
| Shortest backlog first | The first and the last group are current after | 18.0 and 18.3 s | 2.1 and 12.0 s |
| Leading while catching up | The node accepts a leadership | With the last group | With the first |
| Only the nearest follower is unpaced | The catch-up is still paced after 7 s beside a follower with a slow store | No | Yes |
| Transfers only to a current follower | Commands of 40 that an unfit leader acknowledges in a second | 0 | Over 30 |
| Followers keep the log | Snapshots after a transfer during the outage | 1 | 0 |
| The log's limit follows the replicas' size | Log kept after an outage that exceeds the fixed 256 KiB | 46 KiB | All |
| No `slow` verdict while commits need the node | A leader with syncs of 200 ms gives its group to the only other voter | Yes | No |
| Capacity ignores peers that catch up | Capacity of a leader that is as slow as the other survivor | 75% | 100% |

The simulator then got a cost for each byte, twelve times as high for a client's, in a patch that was not kept. Six nodes with 24 partitions were 60% busy during a cut of 30 s.

| Seeds 1 and 2 | The zone has half its share after, s | All of it | All replicas current | p99 of the 60 s from the return, ms |
|---|---|---|---|---|
| Before | 32; 31 | 34; 31 | 26; 25 | 185; 178 |
| The order, leading while catching up, and the rules for pacing, `slow` and capacity | 17; 19 | 19; 23 | 25; 20 | 189; 167 |
| Also a follower whose entries are held back is not in sync; seed 1 only | 12 | 14 | 19 | 212, in the first 15 s |
| The second row with the fastest proposals as the pacer's baseline; not kept | 19; 22 | 22; 25 | 26; 24 | 176; 168 |

**Relief comes in under half the time, but the p99 until then is no better.** The cut itself had 142 to 160 ms. The pacer still fills a leader's CPU, to 80 to 100% in these runs,
because its signal is a queue. The third row was a surprise: a follower counted as in sync while the leader's cache of 4 MiB covered its backlog, so the controller chose groups that were still waiting.

The first version of that model collapsed at every return, with any build. At its 200 sends/s, one append of 1 MiB was the whole backlog, and bypassed the pacer. It needed appends of 16 KiB.

### The long sends

All three periods with a client's p99 above 4 s ended with a node's `slow` state: at 100 to 105 s, 156 to 163 s, and 334 to 339 s. A leader proposes nothing during a transfer, gives up after 0.8 s,
and an unfit one starts the next at once. It chose the fittest follower and then the one that led least, without asking whether that one had the log. A node that had just returned was thus a likely choice,
and the group then served nothing for as long as its leader was `slow`. That fits the second period, and the test above reproduces it. The logs record no transfers, so it is not proven.
**It does not explain the first period**, in which the zone was away. There, a saturated successor may have had to execute a stalled leader's backlog.
