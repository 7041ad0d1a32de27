# A short pause during the paged replay of a suspect stops the worker

Found by an independent tester, a model, at f0b90f57. It is a regression of 0222082d: 8bf1b795 and ea95f00 pass.

Status: fixed

## Promise

HANDLER-8 and HANDLER-10: one run does not hold up others, and a runnable run reaches a running worker.

## How it showed

A run with several pages of history was on two workers that were killed. The third worker pauses for 1.8 s during its replay,
which is longer than its lease and shorter than its timeout.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/paged-suspect-stops-worker.py
```

In 3 of 3 runs the worker stopped with "A task cannot go from EXECUTING to EXECUTING". With one handler (`TASK_COUNT=1`)
it kept running, but completed neither that run nor a later one within 30 s.

## Control run

Without the pause (`CONTROL=1`), or after one loss (`LOSS_COUNT=1`), both runs completed.

## Cause

`TaskManager.awaitLease` calls `HandlerScheduler.dequeue`, which removes the task from the started suspects but leaves it in `handlerHolders`.
With its lease, it enters the `SuspectQueue` again. `onHandlerStarting` returns early for a holder, so the task stays in that queue and
starts twice. If it holds the last handler, it waits for itself. Before 0222082d each holder had committed, and so was no suspect.

## Fix

`dequeue` frees the handler of a task that has no announced step. With that change the script passed 3 of 3 times, one of them with one handler.

## Test

`HandlerSchedulerTest.suspectThatAwaitsALeaseBetweenPagesStartsOnce` failed without the fix.
