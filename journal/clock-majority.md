# A majority of all clocks, and log time that has run ahead

This changes parts of cluster-time.md: the sampled majority, and the trust in a restarted node.

## Problem

The majority was one of five sampled clocks, so three wrong clocks of nine expired 200 of 200
twelve-hour waits. After the clocks were corrected, log time stayed a day ahead, and a new 1 s
timeout had 24 hours to go.

## The vote

| Option | Result |
|---|---|
| Replace the steady clocks by a wall clock vote with a floor | Not built. It follows a majority that steps backward or slews, which the steady clocks do not. |
| Every node samples all | Not built. Messages grow with the square of the cluster. |
| Keep the sampled agreement, and clamp steady clocks to a global vote | Not built. Adjacent wrong clocks sit at the vote's edge, and their agreement excludes true time. |
| **Count the steady clocks of all members, through one poller above five nodes** | 17 to 19 messages per node and second at 300 nodes, from 16. |

73 of the 98 cases of `WrongClocksTest` failed before. There are two costs:

- Without a majority, the interval widens by 1 ms a second.
- A restarted node no longer ends the lag of a suspended survivor, because that state equals a
  majority's forward step. The tests allow a covered lag there. The monotonic clock now adds
  `CLOCK_BOOTTIME`'s suspended time, so a Linux laptop is unaffected. No real suspension was tested.

Wrong guesses: the 1 s cap on published uncertainty put an interval 2 ms ahead in 1 of 1,000 seeds,
and was removed. Clamping a clock 1.5 ms inside the agreement stopped backward slewing.

In 1 of 1,000 seeds of `WrongClocksTest`, one node had no interval 4 to 6 s after all faults ended.
clock-lag.md has the cause, and removes most of the second cost.

## The rewind

| Option | Result |
|---|---|
| Add an offset to log time | Not built. A 48-hour wait from before the error would expire a day early, and partitions' times would differ. |
| **Set log time back, and add the offset only in the due indexes** | Recorded times stay in cluster time, and each run is adjusted at its next command. |

A rewind alone makes timeouts early when the new clocks are the wrong ones, so the rewound time
counts as a possible lag. The first version missed that the build ledger needs index time too.

## Reverted fixes

| Mutation | Scenario | Seeds needed |
|---|---|---|
| A quorum of at most three | `wrong-clocks` | 1 |
| No rewind | `corrected-clocks` | 1 |
