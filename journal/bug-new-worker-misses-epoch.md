# A worker that missed a restart of all nodes does not end the lag of a later suspension

Found by an independent tester, a model, at 7e28daf0.

Status: open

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

## Proposed fix

None is safe with these clocks alone. The nodes and the worker see the same if time was 15 s ahead, the restart corrected it, and the wall
clocks then stepped wrongly by 15 s: [the bug that epochs fixed](bug-new-worker-keeps-corrected-time.md).
