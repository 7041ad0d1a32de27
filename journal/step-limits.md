# Limits on steps

Against a carrier that allows 50 calls a second, 2,000 bookings made 11,850 calls and booked 700 in two minutes, because all
retries fired together. The target was 45 s and 2,200 calls, with no second above 1.2 times the rate plus one, under any fault and with a
million waiting runs. Only the chosen design was built. The others were rejected by argument, and have no figures.

## Where runs wait

| Option | Verdict |
|---|---|
| The limit reserves a time, and the run sleeps until then | No queue at all. But cancelled runs waste their times, an outage of workers sends the oldest runs to the back, and it cannot limit concurrency |
| A record like a [key's](keys.md), with a durable queue | Three more log entries for each attempt, all waiters in one partition, and grants that go on while no worker can use them |
| **An index in each run's own partition** | Chosen. It derives from the record, so cancellations, splits and restores need no code. A leader asks only while a worker has a credit |

The request is a field of the record and no history entry, so a limit can be added or removed without a version marker.
`DueQueue` could not be reused, because it serves its oldest and newest entries alternately.

## Why a permit cannot be used late

Start times are one interval apart, and a step starts within 195 ms of its own. So the steps of any second have start times within 1.2 s.
Cluster time could not enforce that, because a worker has only a lower bound of it. Each hop instead converts the expiry to the receiver's monotonic
clock, from a request or frame that the receiver sent earlier. A delay can then only shorten the permit. The cost is that round trips above
185 ms in total leave no time to start.

The issuer logs nothing. It confirms its leadership after each decision, and a successor waits out the 250 ms that it may have issued ahead.
For concurrency, the successor waits 5 s for the holders' renewals. A log entry for each permit would avoid that pause, but would still need leases for lost leaders.

## What the checks found

The scenarios found no violation of a limit. Each rule was then removed in turn:

| Removed rule | Seeds that failed |
|---|---|
| A reclaimed task counts as holding its permits | 3 of 12 |
| A new issuer waits for renewals | 2 of 12 |
| The worker checks the expiry | None of 12. `limit-queue` got a pause shorter than a worker's lease, and then 6 of 6 failed |

The first version of `limit-queue` began while the new cluster was still splitting. Then 9 of 28 seeds used only 81 to 90% of the rate over 5 s,
and one started a run 41 ranks from its own, because each new leadership drops its permits. It now waits for the placement.
Simulated threads deadlock on parallel attempts, so parallel limited steps are simulated only on a worker without threads.

## Figures

[`LimitLoad`](reproductions/LimitLoad.java) on `mailrun dev`: three nodes, two workers, the client and the mock shared three cores of a busy machine.
Times begin before the first start, with cold workers.

| Case | Result | Most starts in a second |
|---|---|---|
| 2,000 bookings, jitter alone | 1,538 booked in 45 s, with 9,569 calls | 998 |
| With a rate limit of 50, three times | All in 44.3, 44.7 and 43.8 s, with 2,044, 2,045 and 2,056 calls | 54, 53, 55 |
| 1,000 steps of 100 ms, 10 at a time | 12.0 s, 82 to 94 a second, never above 10 | |
| 60,000 runs at 3,000 a second | 2,850 to 3,059 a second from the 11th second | 3,326 |
| A million runs at 500 a second | 497 to 504 with 940,000 waiting. The issuer's node was killed: 306 and 457 in two seconds, then 500 | 549 |

In the last two cases the starts saturated the cold processes, and the first 10 s used far less than the rate. A run joins the queue only when
its first task reaches the step, and a backlog of tasks is not served in order. So single runs started up to 26,570 ranks from their index.

## Distant workers

The fixed 195 ms was the first design. With workers 100 to 150 ms away, a single step never started in 4 of 8 seeds of `limit-slow-link`.
Across the three regions, 8 of 8 seeds still used over 80% of the rate.

Issuing ahead removes only the time that a grant takes to arrive, so start times now lie one measured round trip ahead. The rest is the uncertainty
of two clock conversions, which is their round trips, and no schedule removes it. A longer validity `v` keeps the bound if start times are spaced by
`(1 s + v) / 1.2 s` intervals while that permit can share a second with them. A new leader must assume the longest validity and horizon,
so its pause grew from 250 to 500 ms, and it issues two thirds of the rate until 2.3 s have passed.

| How the validity returns to the default | Result |
|---|---|
| Each queue raises its own, and resets it after a period that doubles | 5 of 10 seeds used under 60% of the rate, one 16%. Each queue had to learn it, and again after each reset |
| Queues share the longest one | 2 of 10, and a mean of 61%. A reset lost 2 s. In the other seed, one worker with 8 tasks was the bottleneck, so the scenario now has four |
| Each queue shortens single permits as probes | 10 of 10, mean 83%. But the real carrier took 46.0 s, with 47 starts a second for 16 s after the cold start. A queue that is not being served cannot probe |
| **The limit's leader probes** | The carrier took 44.4 s with 2,053 calls, in one run |

## Changes of leaders

A queue used 74 to 81% of its rate while a node joined, and `limit-queue` hid that by waiting for the placement. It now serves its queue
in a new cluster or beside a new node, which is three to eight new leaderships in the 5 s that it measures. Traces showed four losses:

| Change, each on top of the earlier ones | Seeds below 90% |
|---|---|
| The log has bounds for the horizon and the validity. A successor assumes those, in place of 500 and 795 ms | 24 of 40, down to 67% |
| An ended queue withdraws its open request, which had the oldest runs and took permits. A retried request counts from its own departure; the wait at the former leader had looked like a round trip of 353 ms, which doubled the validity. A request that probes a route does not wait | 6 of 40, down to 88% |
| The least horizon falls from 250 to 150 ms. A queue then makes up to 13 requests a second in place of 8 | 1 of 80, with 89.9% |
| An ended queue leaves its unused permits to the next one on its node | None of 24, which include that seed |

I rejected a handover of the schedule from leader to leader without building it: it cannot help after a crash, and the bounds need no proof that
no other leader came between. With the shorter horizon, the carrier case took [43.7 to 45.2 s](upgrades-of-the-release.md#the-carrier).

Two misses remain.

- **At-most-once steps across regions.** 4 of 24 seeds of `limit-regions` used 76 to 89%, all with such steps, so the scenario now requires 90% of other
  steps. The worst seed had 77% before these changes. Its permits must last for two round trips between regions and a commit, which took up to 395 ms,
  and 330 ms is the most that allows 90%. A fix would dispatch the task early, and have the worker wait for the start time, so that only the
  variation of that delay needs validity. [0.5.0 does that](bugs/k65-at-most-once-steps-miss-rate.md).
- **Order during a pause of all workers.** In 1 of 80 seeds, a run started 62 ranks early. In the pause, one partition went on to get permits while
  the others got none, probably because only its node had credits left.

## Attempts without a leader

A run's leader renews its concurrency permits, so after 5 s without one, the limit gave them away while the attempts went on.

| Option | Verdict |
|---|---|
| The worker interrupts such attempts | An outage would repeat steps, and make at-most-once outcomes unknown |
| The limit keeps a partition's permits until its next leader reports | A new issuer would have to wait for every partition, and a lost worker's permits would outlast its lease |
| **The worker renews the permits of tasks that it is reclaiming** | Chosen. For a few seconds they count twice, which is the safe side |

An attempt still counts as lost if nothing about it reaches the limit's leader for 5 s. The limit cannot tell that from a lost worker.
