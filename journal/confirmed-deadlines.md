# Deadlines from confirmed time, which never move

This closes "Open: both clocks of one machine stop" in cluster-time.md, and the three cases of
bugs/replication-08-early-after-suspension.md.

## Problem

| Case, without a worker that kept running | In 0.3.0 |
|---|---|
| Both clocks of a leader stop for 0.3 s | Timeouts that start next are early by the stop |
| Two survivors are suspended, and one wall clock stops too | They are early by the whole suspension |
| All nodes are suspended, a wait opens, and time catches up | The shown deadline moves by 9,950 ms |

The first two have one cause. An extrapolated lower bound survives a stop of the clocks, and an upper bound does not.

## The round

A leader holds a commit with a relative timeout until a majority of the partition's voters have read their clocks after
its arrival (37bacc7e). The new scenario `stopped-clocks` failed in 28 of 40 seeds without it, and in 0 of 300 with it.

| Option | Result |
|---|---|
| Clock readings in Raft's acknowledgements | Not built. The entry is committed by then, and a correcting entry is lost with its leader. |
| Readings in the read-index round | Not built. It needs a new field that 0.3.0 does not fill, and a round for each partition. |
| An ordinary clock request, at each commit's arrival | a57e42fc, removed in 56938050. |
| **The same, once in each linger period, 3/8 of it before the turn** | Nodes of 0.3.0 answer it, and one round serves all partitions. |

A round asks only as many voters as it needs, and all of them after 10 ms. Sends pass the held commits.

`scripts/bench-local` ran three nodes on one core each, and the worker and generator on a fourth, for 20 s after 45 s of
warm-up. The variants alternated, and were one build with a switch. The machine was shared and overloaded, which caused
outliers in every variant. No figure of the benchmark includes a commit's latency, so a probe ran 100 successive timeouts
of 1 ms: a cycle is one commit and one expiry. All runs are listed.

| Load | Round | Send to handler, p50 ms | p99 ms | Cycle ms | Nodes' CPU, µs a send |
|---|---|---|---|---|---|
| HTTP, 200/s, no linger | None | 2.7, 2.5, 2.4 | 257, 27, 12 | 28.6, 17.1, 10.9 | 3,987, 3,511, 3,824 |
| | Either | 2.9, 2.5, 2.4 | 61, 12, 11 | 12.4, 11.3, 10.9 | 4,067, 4,281, 4,207 |
| HTTP, 2,500/s | None | 7.5, 7.5, 5.7 | 22, 207, 16 | 18.1, 17.2, 15.6 | 717, 767, 641 |
| | Each period | 8.4, 8.0, 7.2 | 22, 50, 20 | 20.9, 20.8, 20.6 | 937, 885, 722 |
| | Each arrival | 7.4, 6.3 | 25, 36 | 20.1, 20.0 | 760, 772 |
| SDK, 6,000/s, deferrable | None | 18.7, 16.8, 17.8, 17.2, 18.2 | 46, 33, 33, 38, 750 | 36.0, 35.1, 35.5, 34.3, 37.1 | 210, 174, 196, 185, 208 |
| | Each period | 17.0, 177, 18.9, 22.5, 15.7, 17.4 | 32, 2,179, 171, 173, 27, 37 | 36.4, 134, 39.1, 48.6, 34.3, 39.5 | 202, 234, 227, 188, 189, 181 |
| | Each arrival | 17.8, 20.0, 17.5, 16.4 | 36, 225, 36, 36 | 37.9, 56.6, 37.5, 34.4 | 208, 198, 196, 189 |

- Without a linger, each commit has its own round, and the nodes' CPU rises by about 10%.
- Under load the round hides only in part. At 2,500/s a cycle is 3 to 4 ms longer in both designs, so some commits miss
  their turn. I had expected rounds at each arrival to avoid that.
- The CPU of the median run rose by 23% at 2,500/s, and not at all at 6,000/s. The runs' ranges overlap in both.
- The two designs cannot be told apart here. The one that bounds the number of messages stayed. Three of its six runs at
  6,000/s had a high p99, against two of nine otherwise, and I did not establish that the machine caused them.
  Rates near capacity were not measured.

Wrong guesses:

- That a peer's bound could raise `latest` by any amount. A peer whose clocks jump by an hour would delay every timeout
  for an hour. Beyond 1 s it is only a possible lag.
- That all of it could be a possible lag. A peer on a slow network has a wide interval, and the end of that "lag" postponed
  timeouts by 1 to 6 ms in 9 of 2,500 seeds. Its width now extends the interval, if the deadline needs that peer.
- That the highest bound of the last seconds would do. It outlasted the correction of a wrong step, and a backup in that time
  restored timeouts a day late, in 7 seeds of `corrected-backup`. A peer's later reading now replaces it.

## No single clock dismisses a lag

A node whose two clocks matched counted as proof that nothing lags. Without that rule (e784f310) the second case passes, and
one fast wall clock beside a dead node is a possible lag. Its end was counted as a catch-up of 1 or 2 ms in 3 of 1,000 seeds of
`reconfiguration`, from rounding. So the deadline's margin grew from 50 to 60 ms, and the first 10 ms postpone nothing.

## A fixed deadline

All machines are suspended for 10 s, or all wall clocks step by 10 s. A timeout of 60 s starts at cluster time T. It is due at
the true time T + 70 s in the first history and at T + 60 s in the second, and for 15 minutes no node can tell which it is in.
The earlier proof concluded that no fixed deadline exists. It assumed that a wait expires exactly at its deadline.

| Option | Result |
|---|---|
| Count from the wall clocks | Not built. After a wrong step of a day, also of one clock beside a dead node, each timeout is a day late. |
| Open no wait during a possible lag | Not built. Workflows stop for 15 minutes, or until the dead node returns. |
| Show no deadline until it is certain | Not built. A timed wait would look like one without a timeout, for as long. |
| Show T + 70 s, and expire after 60 s | Not built. In the second history, an event before the shown deadline loses. |
| **Show T + 60 s, and postpone the timeout by a catch-up** | Never early, by its duration or its deadline. |

This does not change when a wait expires, only what is promised about it. In the first history the timeout is 10 s later than its
deadline, as is every other timeout during that lag, and events win until then. `postponedMs` says so. That is an exception to
"at the deadline the timeout wins". I claimed that it occurs only where lateness is already a known limit. That was false:
see [postponements without a lag](#postponements-without-a-lag), of which one case remains.

The tester's script exits with 0 in all three cases, unchanged: 0 of 108 timeouts were early, and the deadline moved by 0 ms.

## Postponements without a lag

After e784f310, seeds had postponements although their faults allow no lag. 42e903a7 loosened the simulator's bound instead of
tracing them, and [a review](bugs/new-postponement-without-lag.md) found that. The bound is the allowed lag again.
The flaws were older, but possible lags had been too rare to show them. Each entry's advance, width and lag showed five causes:

| Seed, postponement | Trace | Change |
|---|---|---|
| `suspended-survivor` 204 and 267, 422 and 335 ms | An interval of 0.9 s narrowed. The jump of log time counted, although the deadline starts at the interval's end. | A wait ignores as much catch-up as its interval was wide. |
| `suspended-survivor` 22, 7 ms | Log time stalled while the interval widened, and its recovery counted as 337 ms. | The counter subtracts the stall, up to the width. |
| The same | A worker had left a lag of 66 ms, since it ends none below 100 ms. The margin was 60 ms. | A lag of up to 200 ms is part of the deadline in full. |
| `mixed` 134, 78 ms | A machine outlived the outage, but the new leader's reading of its uptime was old. The age counted as a catch-up. | Entries carry the age. It counts if the reading followed the previous entry. |
| `stopped-clocks` 756 and 1388, 122 and 3 ms | A worker that was a few ms ahead caused a possible lag of 1 s, from the tolerance. The wait then took the catch-up of that stop or a later one. | The tolerance is at most the lag itself. |

The first four changes were measured only together:

| Failed seeds under the strict bound | `suspended-survivor` | `stopped-clocks` | `mixed` |
|---|---|---|---|
| Before | 9 of 300 | 7 of 300 | 2 of 563 |
| The first four changes | 0 of 2,000 | 9 of 2,000 | 0 of 2,000 |
| All five | 0 of 500 | 0 of 3,000 | 0 of 4,000 |

The last change has a cost. If both clocks of a majority stop for less than twice the time by which the worker's time trails,
the stop is now covered only in part. The error stays below that trailing time, which a shorter stop could already cause.

| Not built | Reason |
|---|---|
| Revert e784f310 | Timeouts are early by the whole suspension beside a peer whose clocks both stopped. |
| Put every possible lag into the deadline | One clock that is a day fast, beside a dead node, delays each timeout by a day. |
| End a wait's claim to a postponement at the first entry without a lag | A new leader may not know of the lag yet. |

## A reboot of all machines during a possible lag

One wall clock is 3 s fast, a node is down, a wait opens, and all machines lose power (`reconfiguration` 1450, 100 ms). No uptime
measures the outage, and the log was the same as after a real lag that the restart ended. The timeout was postponed by the unmeasured time,
and an event could win after the deadline although only a minority of clocks was wrong.

| Option | Result |
|---|---|
| Refuse matching sends in the doubtful period | Not built. A retryable refusal from the state machine lets a later pipelined send overtake the refused one. After a real lag it would also turn away payments that are in time. |
| Stamp the event in the wait's lagging time | Not built. It hides the late win instead of preventing it. |
| Ignore a jump that is too short to reach the fast clock | Not built. Real outages are longer than most clock errors. |
| The uptimes of workers | Not built. Workers lose power too. |
| **Entries say whether a matching wall clock disputes the lag. An unmeasured jump after such an entry is an outage** | 5,000 of 5,000 seeds of `reconfiguration` pass, against about 1 failure in 1,200 before |

I had treated the two histories as equally entitled. They are not. One fast clock is a fault that the promises cover. The real lag needs a machine
whose two clocks both stopped, which they exclude. A measured catch-up still counts, so that case is early only if all machines also reboot first.
A postponement now needs a real suspension, where it is right in true time, or a wrong majority of clocks.

## What remains

Both clocks of a majority of a partition's voters can stop together with the worker's, and `currentTime()` lags with cluster time.

## A wait that outlasts its shown deadline

After a real suspension of all machines, a wait that opens during the lag ends `postponedMs` after its shown deadline. I looked again for a
mechanism that removes this, and built none. Take the two histories of [a fixed deadline](#a-fixed-deadline), with a wall clock step or a suspension
of S, and a timeout D that is shorter than the quarantine. The nodes see the same messages and clocks in both until the wait has ended.

- A wait that lasts D, in both histories, ends at the true time T + D after a step, and T + S + D after a suspension.
- Whatever the nodes show while it is open is the same number in both. So it is wrong by S in one, or the wait does not last D in one.

Every design therefore gives up one of: a shown deadline, its truth in both histories, or the duration.

| Option | What it gives up |
|---|---|
| Show no deadline until time is confirmed | A wait shorter than the quarantine of 15 minutes never has one. One fast wall clock beside a dead node hides every new deadline for as long as the node is down, although that deadline is exact |
| Show the deadline as provisional, and replace it at the catch-up | It then moves, which is the original bug. The wait ends at the same moment as now |
| Show T + S + D, and expire there | After a wrong step of a day, a timeout of a minute lasts a day |
| Show T + D, and expire there | After a suspension, the catch-up ends the wait up to D early, and cancels an order whose payment is in time |
| **Show T + D, keep it, and report the postponement** | In the suspension only, the shown deadline is a lower bound |

The last is the only one that is never early, never moves a number, and costs nothing under the clock faults that the promises cover. What removes the
case is evidence, and every source is already used: a node or worker that kept running, `CLOCK_BOOTTIME`, and `cluster correct-time`.
