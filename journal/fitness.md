# Fitness to lead

The threshold and the transfers one at a time were [later replaced](capacity.md).

## The problem

A node that was alive but useless kept leading. Four mechanisms moved leaderships, and none covered
a slow link or a broken path:

| Mechanism | Gap | Now |
|---|---|---|
| A log sync of over 1 s | Blind to reads and links | Part of the latency |
| The controller's penalty for slow commits | Needed a minute; a second without a commit counted as a latency of 0 | Removed |
| The controller's list of nearly full disks | Needed a controller | A fitness state |
| `BacklogHandover` | | Kept: it corrects one election within 0.3 s. Without it, its test's limit of 1 s was missed |

Failing seeds of 20 on 493aecc: `slow-reads` 20, `slow-log` 20, `delayed-link` 20, `lossy-link` 6,
`congested-link` 5, `no-client-path` 20, `no-worker-path` 16, `no-peer-path` 19, `equally-slow` 0.
The first three also check readiness.

## Options

| Option | Verdict |
|---|---|
| A faster controller | Not built. A report, a round, a commit of the map and the preparation take over 5 s together, and the controller may be the slow node. |
| Commit latency alone | Not built. A node that leads nothing has none, so it must harm senders again to learn that it is still slow. |
| Round trip, sync and read, compared among peers | Chosen. Followers measure them too, and the reports travel in existing frames. |
| Followers drop a congested leader's messages | Not built. If only that node can win an election, the group stops. They handle the messages, and leave their election timers running. |
| Forwarding through the node's own client | Not built. It has the node's rights, and its retries would break the order of sends. A relay transmits once, with the client's token. |

## Measurements

Twelve virtual machines of two cores in one zone, four workers on another, and a generator:

```sh
mailrun bench --addresses ADDRESSES --runs 500000 --steady-state --rate 40000 --warmup 20s \
  --duration 330s --check-after 3s --run-retention 2m
```

Each fault hit one node once, for 20 to 60 s: these are short, single runs, on tunnels and on machines
that differ in speed. Other changes landed between the columns. A cell is the range of each second's
ack p99 in ms, from 5 s into the fault. Without a fault most seconds had 25 to 45.

| Fault | Before | First version (f6e8922) | 7c9e89b |
|---|---|---|---|
| 100 ms of delay | 223 to 432 | 27 to 194 | 33 to 213, median 62; in a second run, on warmer nodes, 28 to 45, median 32 against 25 |
| 5% loss | 32 to 553 | 23 to 540 | Not run |
| 5 Mbit/s | Not run | 42 to 1,007; 7,866 refusals | 31 to 87, median 36 |
| 100 disk operations a second | Not run | Not run | 22 to 54, median 25 |
| No path to clients and workers | Not run | Not run | 23 to 34, median 25 |

The last column's run refused none of 13.2 million sends, and had no wrong answer. In the first 3 s of
a fault, its p99 reached 1.6 s. With the slow disk and the 5 Mbit/s on two replicas of the same
partitions, no leader can help, and it stayed at 160 to 620 ms.

## What failed

- **Loss of 5% was not detected.** A third of the seconds have a stall of 100 ms or more, probably a
  retransmission timeout on one connection, which no median shows. The machine had retransmitted 1,796
  segments, against 233 to 669 on those without loss or a rate limit, so [TCP's counters](#packet-loss) came next.
- Simultaneous transfers all chose the follower that led the fewest groups. A node now counts the
  transfers that it has started.
- Successors became `slow` while they worked off the backlog, and passed groups on. For 10 s after a
  peer's failure, only a stall counts. A node with a delay of over 0.5 s then took all its peers for
  failed, and needed an exception.
- The calls that had waited for a new leader were refused as an overload. Clients now retry them for 3 s.
  These three changes were measured only together.
- A move waited for its preferred leader for as long as that node was unfit: 30 of 48,000 seeds.
- When a slowdown of all nodes ended, the node whose median fell last became `slow`: 2 of 48,000 seeds.
- The scenarios' limit of 150 ms failed in 1 of 1,200 seeds with no fault at all while they drew small
  limits. They now use the limits of production.

## Packet loss

Each peer connection's retransmissions, from `TCP_INFO`, now add 20 ms for each percent (cd8efce). With 5%
loss the node was `slow` after 1.4 s. From 5 s on, the median second had an ack p99 of 47 ms, against about 42
in the minutes around it.

The first version damped idle links with a prior. With equal loss everywhere, the busiest node then seemed
the worst and lost its group. A link now counts only by how far its lower bound exceeds the upper bound of
the peer's best link.

## Planned transfers

`congested-link` seed 83015 was no fault of the impaired node. The controller moved a leadership between the
two healthy nodes, and the old leader stepped down before it had applied its last entries, so their commands
ended as unknown. A transfer now waits up to two ticks for those answers. During the election, replicas name
the candidate, so a client no longer probes a third replica that may be the impaired one.

## Flapping near saturation

Three nodes at 30,000 sends/s had ten `slow` verdicts in five minutes, each during a compaction or a burst of
compilation. The other two then saturated and refused a fifth of the sends. "Load on all nodes moves
nothing" had held only for latencies that rise together. Reports now carry the CPU load, and a node whose
median peer uses over half keeps its groups unless it stalls (aba99aa, 4a13e3a).

## All faults at 52dd363

The command above, with one node impaired for 40 s in every 80. A cell has the median and the worst of each
second's ack p99, in ms. One run; none of 19.2 million sends was refused, and no answer was wrong.

| Fault | The 19 s before | From 5 s into the fault | Worst second of the hand-over |
|---|---|---|---|
| 100 ms of delay | 30, 34 | 31, 63 | 404 |
| 5% loss | 32, 90 | 36, 112 | 180 |
| 5 Mbit/s | 33, 48 | 34, 71 | 1,004 |
| 100 disk operations a second | 31, 42 | 32, 76 | 483 |
| No path to clients and workers | 32, 60 | 29, 34 | 1,237 |

The p99 of each whole phase was not obtained, because the faults began 4 s after the report's boundaries.
Another node was then restarted. The 50 s in which it warmed up and led again had one second above 50 ms, at 65.

## The tests fail without the mechanism

With only the hand-over at a sync of 1 s, no distrust and no relaying, as in 7311692, these of the suite's
first 400 seeds failed: `slow-reads` 5, `no-client-path` 5, `no-peer-path` 5, `no-worker-path` 3,
`congested-link` 2, `delayed-link` 5, `lossy-link` 5, `slow-log` 4.

Of 10,800 seeds of the nine scenarios at aba99aa, `no-worker-path` 88510 failed: the verdict took 6 s. The
likely cause is that nodes which start together gossip in phase, so that some rounds get no message. The
phase is now random, and all 10,800 passed at 487e2db.

## Limits

- Loss is measured only with Netty's native transport, on Linux.
- Only a replica relays, so a client must reach one replica of the partition.
- A follower reads little, so slow reads may show again only when it prepares to lead.
- A node with a permanently longer round trip than its peers, by over 20 ms, stays `slow` and not ready.
