# Timeouts reached the history up to 2.4 s late after all workers had been down

Found by the fault test `stop-all-workers`, in [independent runs](../fault-tests.md#timeouts-after-all-workers-were-down). Promise: P7.

Status: fixed

## Cause

`WorkBudget` promised at least 4,000 tokens a second, but its bucket held only 12 ms of them, and tokens are spent
once per turn. While the returning workers took the CPU, a log in the scheduler showed 50 to 190 ms between turns.
With turns of 50 ms the bucket gave 1,029 tokens a second, and with 250 ms 261. Raising `MIN_RATE` had helped earlier
because it also enlarged the bucket.

## Fix

The bucket holds at least 250 ms of the minimum rate.

`verify faults --faults stop-all-workers --scale 0.5 --storm-period 10s --workers 3 --fault-interval 15s` on 8 cores of a
machine whose other 24 cores and disk were busy:

| Build | Latest timeout in the fault, s | Violations in the fault | p99 outside it, ms (limit 100) |
|---|---|---|---|
| bf3837bc | 2.4, 1.5 | 1,284, 499 | 83, 41 |
| A larger bucket only after a turn that ran out of tokens | 1.3, 1.3, 0.9 | 462, 123, 0 | 68, 57, 341 |
| The fix | 0.6, 0.5, 0.8 | 0, 0, 0 | 88, 41, 101 |

The first attempt failed because timeouts fall due in bursts, so the turn before a long one often had tokens left.

That was not enough at the default scale, which is twice that load. The backlog's tasks take no tokens, and each opens a wait of
100 ms, so timeouts fell due faster than the minimum rate. Each live task beyond the live commands of a period now adds the two
tokens of a timeout to that minimum. Latest timeout in the fault, in seconds:

| Cores and scale | Larger bucket | With the tokens of live tasks |
|---|---|---|
| 32 of an idle machine, scale 1 | 0.71, 1.32, 1.02: two failed | 0.25, 0.19, 0.18: all passed |
| 8, scale 0.5, as above | 0.51, 0.39, 0.59: all passed | 0.63, 0.61, 0.53: all passed |
| 8, scale 1 | 0.54, 0.52, 0.78 | 0.74, 0.37, 0.62 |

All six runs of the last row [failed other limits](k20-limits-without-spare-cpu.md).

## Test

`WorkBudgetTest.minimumRateHoldsWhileTurnsAreSlow` and `StormTest.timeoutsKeepUpWithTheBacklogThatOpensThem` failed without
their parts of the fix.

## Cost

The first turn of a storm starts up to 500 timeouts instead of 96. While a backlog drains, background work gets more of the loop.
Throughput under overload [did not change](../cost-of-the-fixes.md).
