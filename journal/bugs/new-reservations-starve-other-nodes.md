# Reserved handlers keep a node that has never had a task released from getting any

Found by an independent tester, a model, at 4de6d4b8. It is a regression of 4a1457e4, from reading.

Status: fixed

## Promise

HANDLER-10 and HANDLER-8: a runnable run reaches a running worker, and slow runs do not hold up others.

## How it showed

There is no fault. One worker executes one more export than it has handlers, each a sequence of steps. Runs that only return start one after another.

| Nodes, tasks, exports, step | 4de6d4b8 | A build from before d2252cad |
|---|---|---|
| 3, 1, 2, 1 s, two runs each | The first run has no task after 60 s and after 180 s | All eight complete, each within 3 s |
| 7, 4, 5, 6 s, one run each | The fifth run has no task after 45 s | All complete, each within 6 s |
| 5, 4, 6, 4 s, one run each | All complete, each within 10 s | All complete, each within 11 s |

ea95f00, which has no reservations, also fails the first case (one run).

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/consecutive-steps-starve-runs.py
```

## Control run

`CONTROL=1` starts one export. Each run completes within 2 s.

## Cause

From reading: while a waiter exists, `CreditAllocator.prepareFrames` gives all other nodes a limit of 0. A handler is free while
an export commits its step, and the waiter's node sends another export for it. The first then waits for 500 ms and is released,
so its node is a waiter before the next handler is free. The set of waiters is never empty at that moment.
A node becomes a waiter only by sending a task, for which it never gets a credit, now that a full worker revokes the last one too.

## Fix

A node that has had a reservation for a workflow becomes a waiter again only after all nodes could send that workflow.
The waiters thus run out, and every node gets a credit once per round.

With this and [the time slice](new-consecutive-steps-starve-runs.md), all eight runs completed within about 3 s each in the first case,
and within 8 s in the second (one run of the script each). `fastest-node-takes-worker.py` still passes, with 3 to 16 steps per run.

## Test

`CreditTest.consecutiveLongStepsLeaveACreditForAnotherNode` fails without the fix, also with the time slice.

## Cost

A node whose task is released in spite of its reservation gets no second one in that round.
