# A worker keeps its time bound for 20 minutes after a correction of under 60 s

Found by an independent tester, a model, at dfe7d841, which introduced it.

Status: partly fixed

## Promise

TIME-4, P6 and P7. The README excepts an outage only until cluster time has caught up with its value before the correction.

## How it showed

Cluster time was set back by 20 s with a restart of all nodes, while the worker kept running. 70 s later, eight timeouts of 30 s started.

- `outage`: all nodes were killed and started 12 s later. The relative timeouts fired after 43.3 s.
- `step`: the nodes' wall clocks stepped forward by 20 s. Deadlines from `currentTime()` fired after 10.0 s.

Each case failed 2 of 2 runs. The first run of `outage` waited 25 s instead of 70 s.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/worker-keeps-corrected-time.py outage
```

## Control run

`CONTROL=1` restarts the worker at the correction. Both cases are then within 38 ms. They also pass if the worker
has the `TimeWitness` from before dfe7d841.

## Cause

`TimeWitness.recordBound` uses the timeout of 60 s only while `nodeEarliestMillis < earliestMillis`. After a correction that is
shorter than 60 s plus the downtime, the nodes pass that value first, and the timeout becomes 1,200 s. The nodes count the obsolete
bound as a possible lag, and as the confirmation of a wall clock step. A longer correction does the same if the downtime is as long.

## Fix

The worker remembers that the nodes' time decreased by over 1 s, and keeps the short timeout until it replaces its bound.

## Test

`TimeWitnessTest.boundFollowsACorrectionOfUnderAMinute` failed without the fix. Both cases of the tester's script exit with 0.

## What remains

A correction that is shorter than the downtime shows no decrease. Dropping the bound when the nodes establish time anew was
not tried. `boundFollowsACorrectionThatIsShorterThanTheDowntime` is expected to fail.
