# Handing over a backlog

## Problem

After the changes of [the return of a zone](zone-return.md), a few sends still waited 9 to 15 s on saturated nodes. A leader with 3 s of
entries to apply declared itself slow and transferred every group. Followers store the leader's checkpoints and execute nothing,
so each successor was even further behind, and served nobody until it had executed that backlog. It then became slow itself.

## Reproduction

Slow reads did not saturate a simulated node, because one read serves a whole batch. `ColdReads` charges each loaded run instead.
In `zone-saturation`, three nodes need 4, 4 and 8 ms for a command, and the load begins 0 to 12 s after a zone's return.

| Seeds 1 to 8 | Longest wait, s | Commands served |
|---|---|---|
| Before | 7.9, 11.0, 9.9, 9.5, 9.3, 11.7, 15.0, 5.1 | 5,100 to 9,100 |
| After | 2.1, 2.2, 2.0, 2.1, 2.2, 2.2, 2.5, 3.6 | 10,600 to 12,300 |

Admission alone allows the slowest node a backlog of 3.2 s. 24 seeds pass. **The change was not measured on real processes.**

## Options

Only the chosen one was built, and its two parts were not measured separately.

| Option | Verdict |
|---|---|
| Never transfer for a backlog | A leader whose reads hang also shows only a backlog, and must go |
| Hold requests during the transfer | They would wait for the same backlog at the successor |
| The leader asks one follower to prepare | It needs a new message, and the leader must guess who has time |
| **Followers without a backlog execute a slow leader's log. The leader transfers to one that has applied what was committed two ticks and a round trip ago** | Chosen. Fitness and applied indexes were already exchanged. Catching up proves that the follower has spare capacity |

If the round trip is longer than the backlog, the link is the cause, and the leader transfers at once.
The controller's choice of preferred leaders is unchanged. A preferred replica already executes the log before it asks.

## Settled too early

`ZoneLossTest` saw moves begin after the status said `settled`. The planner postpones moves while a replica is out of sync or the destination
is catching up. Such a round changed nothing, and counted as settled from the moment that the groups were healthy. It now does not count.
The moves restored the spread over zones, and were needed. But balancing had meanwhile moved some of the same replicas, and now skips a group that awaits such a move.

## One log at a time

The chosen rule [still overloaded followers](bugs/k59-saturated-successors.md). It checked for a backlog before it began, but execution that has begun must continue
to the end of one of the leader's checkpoints. The table counts the seeds 7100 to 7139 of `zone-saturation` by their longest wait.

| Rule | Over 3 s | Over 4 s | Over 5 s | Commands served in a passing seed |
|---|---|---|---|---|
| Before | 10 | 6 | 2 | 10,700 |
| The successor must be faster, and the number of executed logs doubles in each tick without a backlog | 10 | 3 | 0 | 12,000 |
| **The successor must be faster, a log is added only while the earlier ones are current, and a node with a backlog prepares for no preferred group** | 3 | 0 | 0 | 12,300 |

The doubling failed because a log whose execution had not yet begun counted as keeping up. Its traces also showed the preferred groups, which I had not suspected.
The three parts were not measured separately.

Meanwhile ac7d8fa6b made the scenario's cancellations wait for their runs before the proposal. The backlog then showed as the latency of reads, to which none of these rules applied, and seed 2 failed:
a node with 0.4 s was `slow` against an idle peer, and all twelve groups went to each node in turn. `zone-send-saturation` now has the backlog in the log. These are the seeds 1 to 40 of `zone-saturation`:

| Rule | Over 3 s | Over 4 s | Over 5 s |
|---|---|---|---|
| Reads count as a backlog, and a follower gets one queued group every 0.3 s | 36 | 23 | 3 |
| **Also, a peer with a backlog counts as busy, like one without spare CPU** | 21 | 4 | 0 |

Pacing alone was not enough, because every transfer makes the waiting commands queue a second time. With the second row, the seeds 7100 to 7123 of `zone-send-saturation` had no wait of 4 s.
Admission counts commands, not time, so a command that queues twice can still come near 5 s.
