# A worker that missed a restart of all nodes does not end the lag of a later suspension

Found by an independent tester, a model, at 7e28daf0.

Status: fixed in 0.4.0 by [explicit corrections](../explicit-time-corrections.md): a restart begins no epoch. The rest of this note describes 0.3.0.

## Promise

P7. The README excepts only a pause "while no worker or node keeps running".

## How it showed

Eight timeouts of 55 s start. The worker's process is paused, and its monotonic clock runs on. All three nodes restart, and 3 s later
they are suspended for 15 s. The nodes and the worker then resume, before the deadlines. The timeouts were 15 s late, in 2 of 2 runs.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/timeouts-around-corrections.py restart-suspension
```

## Control run

If the worker hears from the restarted nodes before the suspension (`CONTROL=1`), they were at most 56 ms late.

## Cause

Since 910d99fe, only a bound of the current epoch confirms a step. The worker's first frame of that epoch already lags.
From reading, the lag then lasts for the quarantine of 15 minutes.

## Failed attempt

If a bound of any epoch confirms a step, `WitnessTest.witnessThatMissedARestartEndsTheLag` passes, but cluster time is 20 s ahead in
`boundOfAnEarlierEpochIsAPossibleLagButConfirmsNoStep`: [the bug that epochs fixed](new-worker-keeps-corrected-time.md).

## Why no node can end this lag

1. Time is right. The nodes are down for 5 s, and run for 3 s. Their machines are then suspended for 15 s.
2. Time is 15 s ahead. The nodes are down for 20 s, in 15 s of which both clocks of their machines stop, which corrects the wall clocks.
   They run for 3 s. The wall clocks then step wrongly by 15 s.

The worker measures 23 s in both. All wall clocks, uptimes, boot IDs and disks are equal too, so storing uptimes across the restart does not help.
A step of 15 s is right in the first. In the second it makes deadlines 15 s early and breaks TIME-4. The test stays expected to fail.
