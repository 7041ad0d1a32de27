# Runs with consecutive short steps keep a worker from granting any credit

Found by an independent tester, a model, at 4de6d4b8. A build from before d2252cad has it too.

Status: open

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

## Proposed fix

Bound how long a task may keep returning to `ready` on a worker without credits: release it after a commit once it has had a time slice.
Fix it together with [the case of long steps](bug-new-reservations-starve-other-nodes.md).

## Test

Expected to fail: `CreditTest.consecutiveShortStepsLeaveACreditForAnotherNode`. No fix has been tried.
