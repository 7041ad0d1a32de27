# One long step on a small worker stops its workflow on a whole node

Found by an independent tester, a model, at 6b4c81d0.

Status: open

## Promise

HANDLER-8: one run's slowness does not hold up others. WAIT-9: a timeout reaches its handler within 5 s.
docs/workflows.md gives a workflow three quarters of a shared worker's tasks.

## How it showed

There is no fault. Three nodes have one worker with `maxConcurrentTasks(4)` and two workflows, of which one has no runs.
One run executes a long step, so three handlers are idle. Then 30 runs of its workflow time out.

| Nodes, tasks, runs with a long step | Long steps that started | Timeouts without a handler after 20 s |
|---|---|---|
| 3, 4, 1, twice | 1 | 10 and 10 of 30 |
| The same at ea95f00 | 1 | 10 |
| 5, 8, 3 | 2 | 12 |
| 5, 16, 8 | 8 | 11 |
| 3, 2,048, 1,300 | 1,300 | 0 |

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/one-long-step-blocks-node.py
```

## Control run

`CONTROL=1` does not register the second workflow. All 30 runs close within 45 ms of their deadlines.

## Cause

From reading: if a workflow has a task from this node on the worker, `WorkerSession.isWithinShare` requires `credits > 1`.
These credits are only the node's share of the free handlers. That share is often 1. If it rises to 2, `CreditBalance.adjustTo`
sends nothing until the next request to that node, and none comes before the step ends.

## Proposed fix

Only the worker knows whether a workflow is at its limit (`HandlerScheduler.isAtLimit`). Let it tell its nodes, and drop their guess.
That also fixes [the opposite error](bug-new-full-workers-delay-timeouts.md). Removing `credits > 1` alone would make that one more frequent.
