# The scenario `format-sweep` checked timers before the sweep

Found by the simulator at 8bf1b795, with seed 12003796.

Status: fixed

## How it showed

`WAIT-10: a converted timer does not have group`.

## Cause

The check was wrong. All nodes lost power, and the scenario restarted them in the instant in which it began to wait for the sweep.
That wait skips nodes outside the map, and a starting node has no map, so it ended at once. The check then read a store whose
record was still due for conversion. A store without a checkpoint of the restored records counted as swept too.

## Fix

The scenario first waits until the placement has settled and the replicas are equal. A replica counts as swept only once it has
stored the run with the timer. The check of the group is unchanged.

## Test

`ScenarioTest.sweepConvertsTimersAfterAPowerLossOfAllNodes` scripts that fault. Like the seed, it now passes with the earlier check too.
