# Slow steps with large results block other workflows on a worker

Found by an independent tester, a model, at d1b5407.

Status: fixed

## Promise broken

One workflow's slowness does not hold up others, and a timeout reaches its handler within 5 s (HANDLER-8, WAIT-9).

## How it showed

One worker with a heap of 512 MB hosts two workflows. A step of `export` has returned 500 KB, and then takes 40 s in 100
runs, as in a partner's outage. A run of `order`, which had one step result of 40 KB, times out meanwhile. Its handler does
not start, although only 67 of 2,048 handlers are in use.

## Runs

`journal/reproductions/reserved-memory-blocks-workflows.py` takes `MAILRUN_HOME`, `BASE_PORT` and `CONTROL=1`.

| Results of `export` | Runs | Timeout to handler |
|---|---|---|
| 500 KB | 2 | 8.7 and 32.5 s |
| 1 KB (control) | 1 | 39 ms |
| 500 KB, at ea95f00 | 1 | 32.6 s |

## Cause

`HandlerScheduler.reserveMemory` has one budget for all workflows, and `awaitingMemory` is one queue of which only the head
is tried. Handlers and task bytes have a share for each workflow, but reservations have none. Every workflow with a recent
commit of 16 KiB or more needs a reservation, and waits for the slow steps to end.

## Fix

Each workflow has its own queue, and one of several reserves at most three quarters of the memory that the others leave. The
script's timeout now takes 37 ms. The cost is that 50 instead of 67 steps of `export` run at once.

## Test

`ThreadedWorkerTest.blockedStepsWithLargeResultsLeaveMemoryForAnotherWorkflow`.
