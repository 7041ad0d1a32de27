# A correction of cluster time leaves the wrong step in the deadlines of open timeouts

Found by an independent tester, a model, at 7e28daf0.

Status: fixed

## Promise

TIME-9 and P7: a relative timeout that is open ends no later than its duration after the correction.

## How it showed

The wall clocks of three nodes step 35 s ahead. During the quarantine, eight timeouts of 65 s start. Cluster time follows the step
(the script restarts all nodes, in place of waiting 15 minutes). It is corrected as documented, at most 13 s after the timeouts started.
They fired after 100 s, in 2 of 2 runs.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/timeouts-around-corrections.py followed-step
```

## Control run

Timeouts that start before the step (`CONTROL=1`) were at most 45 ms late.

## Cause

A run is adjusted at its next command. `TimeAdjustment.adjustRecord` applies the rewind first, which finds the stored deadline within
its limit, and then adds the catch-up that preceded the rewind. It affects timeouts that are longer than the step.

## Fix

From version 3, `Rewinds.adjustRecord` first applies the catch-up from before the rewind. It has no known cost.

## Test

`RewindTest.catchUpBeforeTheRewindDoesNotExtendAnOpenTimeout` failed without the fix. The script exits with 0.
