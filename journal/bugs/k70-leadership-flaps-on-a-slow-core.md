# Leaderships flap every 30 s on a slow core

K70. Found by the simulator before 0.4.0 (`mixed-speeds`), and listed by an independent tester, a model, at d1846202.

Status: fixed

## How it showed

4 of the seeds 7100 to 7139 had 28 to 38 changes of leader in 130 s, against a limit of 24.

## Cause

A `slow` node gave its partitions away in a second, and its latency then fell just below the limit. Its capacity needed over a minute to follow.
So the map still preferred it when it had recovered, and it took back the share that had made it slow.

## Fix

A node has no more capacity with load than without. At the end of a recovery, the mean of that period bounds its capacity.

| Option | Verdict |
|---|---|
| Halve the capacity at each `slow` verdict | Not built. One pause of a healthy machine would move leaderships for minutes |
| A longer first recovery | Not built. It is a tuned constant, and delays the return after every stall |
| **Use the latency of the recovery** | Chosen. My first version began that period's peak at the mean latency, which still contains a stall that has ended |

Seed 7108 then still had 25 changes. The controller chose new preferred leaders without regard to the successors that the node had already chosen, so partitions moved twice.
It now tries those first. Of the seeds 7100 to 7141, none failed. They had 4 to 23 changes, 10 or 11 in the median, and over 17 in two.

## Test

`ScenarioTest.nodeNearTheLatencyLimitCausesFewLeaderChanges`, which was expected to fail,
`PlannerTest.partitionsOfANodeWithoutCapacityStayWithTheSuccessorsThatItChose`, and `CapacityEstimatorTest.latencyWithoutLeadershipsBoundsTheCapacityAtTheEndOfARecovery`. `FitnessTest.stallThatHasEndedCostsNoCapacity` guards the other side.

## Cost

A node that is disturbed during its recovery leads less for at least a minute.
