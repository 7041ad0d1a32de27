# One long step on a small worker stops its workflow on a whole node

Found by an independent tester, a model, at 6b4c81d0.

Status: fixed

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

## Fix

The invariant: no run waits while an attached worker has room for its workflow, and no workflow fills a shared worker of two or more tasks.

The worker now computes how many more tasks each workflow may get, and reports those near their limit in `ClientFrame.workflow_limits`.
A node obeys these reports, and estimates only for an SDK that sends none. The limit also covers tasks that wait for a pacer or for memory,
which the estimate used to bound. A shared worker grants credits for three quarters of its free handlers, so that one burst fits the limit.

## Test

`WorkerShareTest` checks the invariant on simulated clusters with up to 12 small workers, three workflows and long handlers.
19 of its 40 seeds failed without the fix, and 150 seeds passed with it.

## Cost

The protocol has one more field, and a worker sends a frame to each node whenever a workflow reaches or leaves its limit.
Workers of earlier releases keep the bug. The share of credits in bytes is still each node's estimate.
