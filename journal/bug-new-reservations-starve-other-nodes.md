# Reserved handlers keep a node that has never had a task released from getting any

Found by an independent tester, a model, at 4de6d4b8. It is a regression of 4a1457e4, from reading.

Status: open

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

## Proposed fix

Let every node take its turn, not only those with a released task: for example, offer a handler to all nodes after the waiters
of one round have had theirs. Fix it together with [the case of short steps](bug-new-consecutive-steps-starve-runs.md).

## Test

Expected to fail: `CreditTest.consecutiveLongStepsLeaveACreditForAnotherNode`. No fix has been tried.
