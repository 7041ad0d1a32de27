# Runs with consecutive at-most-once steps keep their handlers past the time slice

Found by an independent tester, a model, at 8bf1b795. Release ea95f00 passed the case with 64 tasks.

Status: fixed

## Promise

HANDLER-10 and HANDLER-8: a runnable run reaches a running worker, and slow runs do not hold up others.

## How it showed

It is [the starvation by consecutive steps](new-consecutive-steps-starve-runs.md), with at-most-once steps of 200 ms. There is no fault.
A run of the same workflow that only returns got no task in 40 s: with 1 task and 2 exports (195 steps started), and with 64 tasks and
70 exports (12,618 steps). Runs of another workflow still get their share.

```sh
AT_MOST_ONCE=1 STEP_MILLIS=200 MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/consecutive-steps-starve-runs.py
```

## Control run

With ordinary steps, all eight runs completed in both cases.

## Cause

From reading: the commit of each result also announces the next step, so the task stays in `HandlerScheduler.handlerHolders`.
It never enters a queue that `listOverdueTasks` examines, and the worker grants no credit until an export ends or waits.

## Fix

If a task has used its time slice and the worker can accept no further task of its workflow, it commits a result without the next
announcement. That frees its handler, and it is queued or released like any other task.

## Test

`CreditTest.consecutiveAtMostOnceStepsLeaveACreditForAnotherNode` failed without the fix. In one run of the script each, all eight runs
completed, the slowest after 11 s with 1 task and after 1.5 s with 64.

## Cost

Such a step takes two commits instead of one. The effect on throughput was not measured.
