# Archiving the runs that a storm closed throttled that storm

Found by an independent tester, a model, at d1846202 (overload/03). Promise: background work uses the capacity that live traffic leaves.

Status: the cause is fixed; the time of 0.3.0 is not shown to be regained

## How it showed

A storm took twice as long as in 0.3.0, while cores were idle.

## Cause

Sealing and merging ran at the loop's priority, above the store's thread. Up to a quarter of the budget's periods then had a checkpoint older than 100 ms.
Each lowered the rate by 12%, and each other raised it by 4%, so it stayed near its minimum.

## Fix

The rate follows the utilization of the loop, the store and the log, the flush thread has a lower priority, and archiving costs less. See [storms](../storms.md).

## Test

`WorkBudgetTest`, above all `pausesOfAStoreThatIsMostlyIdleDoNotThrottleABacklog`.

## Cost

A store that stalls slows a storm after 250 ms instead of 100.
