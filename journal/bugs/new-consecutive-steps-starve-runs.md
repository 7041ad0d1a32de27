# Runs with consecutive short steps keep a worker from granting any credit

Found by an independent tester, a model, at 4de6d4b8. A build from before d2252cad has it too.

Status: fixed

## Promise

HANDLER-10 and HANDLER-8: a runnable run reaches a running worker, and slow runs do not hold up others.

## How it showed

There is no fault. Three nodes have one worker, whose exports each execute a sequence of steps of 200 ms. Then a run starts that only returns.

| Tasks, exports | 4de6d4b8 | The earlier build |
|---|---|---|
| 1, 2 | No task in 60 s (299 steps) and in 35 s | The second such run has no task in 40 s |
| 4, 12 | No task in 35 s (699 steps) | The same |
| 64, 200 | No task in 35 s (11,238 steps) | The same |
| 2,048 (the default), 5,000, with steps of 400 ms | No task in 35 s (180,159 steps) | The same |

```sh
STEP_MILLIS=200 MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/consecutive-steps-starve-runs.py
```

## Control run

`CONTROL=1` starts one export. Each run completes within about 0.2 s.

## Cause

From reading: a committing task takes no credit, so the worker accepts more tasks than it has handlers. After its commit, each returns
to `HandlerScheduler.ready`, and takes the next free handler within the 500 ms after which it would be released.
`countFreeHandlers` is thus never positive again until an export ends or waits.

## Fix

A task has a time slice of 5 s from its first commit. After that, a tick that finds it queued releases it if the worker is full
or its workflow is at its limit. A queued task has no running step, and one with an announced step is exempt.

All eight runs completed in each case, in one run of the script each:

| Tasks, exports | Slowest run |
|---|---|
| 1, 2 | 6 s |
| 4, 12 | 33 s |
| 64, 200 | 27 s |
| 2,048, 5,000 | 21 s |

## Test

`CreditTest.consecutiveShortStepsLeaveACreditForAnotherNode` fails without the fix. Its loop now executes no more steps once the
other node has sent its task, because the fake node does not send released tasks again.

## Cost

On a full worker, a run with consecutive steps can be released every 5 s, and then replays its history. The effect on throughput was not measured.
A new run still waits for the time slices of the runs before it.
