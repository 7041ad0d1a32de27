# A timeout never fired after overlapping holds

Found by an independent tester, a model, at ea95f00. Promise: WAIT-12, P7.

Status: fixed

## How it showed

A run was held past its deadline, the cluster was held, and both were released in that order. 12 of 12 waits
stayed overdue.

## Cause

The leader drops a held timer from memory. The run's release could not decide the wait under the cluster's
hold, and did not announce the entry, because its due time had not changed. The cluster's release rescans only
for timers that it had dropped itself.

## Fix

Every `SetTimeoutHold` announces the run's timer entry again (`PartitionEngine.endsWorkOfIndex`). Stored state
does not change.

## Test

`TimerServiceTest.timeoutFiresAfterOverlappingHoldsOfTheRunAndTheCluster`. It failed without the fix. The
tester's script exits with 0. `TimeoutHoldScenario` now overlaps the holds: 17 of 40 seeds fail without the
fix, and 200 of 200 pass with it.

## Cost

None.
