# A worker keeps its time bound for 20 minutes after a correction of under 60 s

Found by an independent tester, a model, at dfe7d841, which introduced it.

Status: fixed. Since 0.4.0, a worker drops its bound at each of the [explicit corrections](../explicit-time-corrections.md). The rest of this note describes 0.3.0.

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

## A correction that is shorter than the downtime

It shows no decrease. So each start at which the wall clocks establish time begins an *epoch*, which nodes pass to each other and
to workers. Only a worker's bound of the current epoch confirms a step. The bound across epochs remains a possible lag: if the
clocks are slow after the restart, dropping it would make timeouts early. That lag no longer adds an outage to timeouts, since
[uptimes measure the outage](new-outage-after-correction.md).

`TimeWitnessTest.boundOfTheEpochFollowsACorrectionThatIsShorterThanTheDowntime`, which replaces the expected failure, and
`WitnessTest.boundOfAnEarlierEpochIsAPossibleLagButConfirmsNoStep` failed without the fix. With `DOWNTIME_SECONDS=30`, the
script's timeouts of 30 s took 10.1 s and 47.5 s at c182902c. They are now at most 150 ms late.

## Cost

Up to 18 bytes in a worker's frame. If all nodes restart with slow wall clocks, a worker no longer shortens the quarantine of their correction.
