# A timeout's task moves among full workers while another worker is idle

Found by an independent tester, a model, at 6b4c81d0.

Status: fixed

## Promise

WAIT-9: a timeout reaches its handler within 5 s. HANDLER-8 and HANDLER-10: slow runs hold up no others, and a runnable run reaches a worker.

## How it showed

There is no fault. Three nodes have several small workers, each in one long step, and one idle worker with 2,048 tasks.
15 runs of the same workflow time out, one every 4 s.

| Busy workers | Timeouts over 5 s late | Longest delay |
|---|---|---|
| 11, with 2 tasks and two workflows, twice | 4 and 6 | Still open after 71 s and 39 s |
| 5 of those | 3 | 48.8 s |
| 30, with 1 task and one workflow (`SINGLE_WORKFLOW=1`) | 1 | 5.6 s |
| The first case at ea95f00, once | 0 | 3.0 s |

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/full-workers-delay-timeouts.py
```

## Control run

`CONTROL=1` starts no long step. All runs close within 69 ms of their deadlines.

## Cause

From reading: a worker whose workflow is at its limit still grants credits for its other workflows. A node that has no task there
passes `WorkerSession.isWithinShare`, and sends one. The worker releases it after 500 to 750 ms. The node does not remember who released it,
and `WorkerPool` has meanwhile advanced by time, so the task can pass over the idle worker in every round.

With one workflow, a full worker leaves one credit on each node (`CreditBalance.negligibleBalance`). Each of these delays one task.

## Fix

A worker [reports the workflows at their limit](new-one-long-step-blocks-node.md), and a full worker revokes its last credit too.

## Test

`WorkerShareTest` checks that no run waits while a worker has room. 19 of its 40 seeds failed before this fix and the linked one.

## Cost

A worker that becomes full sends one more frame to each node. Nodes still compete for its last handler, and a task that loses waits up to 750 ms.
