# Archiving the runs that a storm closed throttled that storm

Found by an independent tester, a model, at d1846202 (overload/03). Promise: background work uses the capacity that live traffic leaves.

Status: fixed; a storm still takes 6 to 18% longer than in 0.3.0

## How it showed

A storm took twice as long as in 0.3.0, while cores were idle.

## Cause

Sealing and merging ran at the loop's priority, above the store's thread. Up to a quarter of the budget's periods then had a checkpoint older than 100 ms.
Each lowered the rate by 12%, and each other raised it by 4%, so it stayed near its minimum.

## Fix

The rate follows the utilization of the loop, the store and the log, the flush thread has a lower priority, and archiving costs less. See [storms](../storms.md).

## Test

`WorkBudgetTest`, above all `pausesOfAStoreThatIsMostlyIdleDoNotThrottleABacklog`.

The tester's case allows 1.4 times the time of 0.3.0. Both builds ran side by side on an otherwise idle VM, and swapped their cores between the three runs.

| 400,000 waits beside 12,000 sends a second | 0.3.0 | 09dc18cb |
|---|---|---|
| All handled, s | 15.3, 12.3, 15.4 | 17.7, 13.0, 18.2 |
| Live ack p99, ms | 62, 50, 54 | 64, 55, 61 |
| Sample decided, ms | 64, 87, 83 | 86, 48, 96 |

## Cost

A store that stalls slows a storm after 250 ms instead of 100.
