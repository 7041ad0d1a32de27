# Busy workflows starve the backlog of another workflow on the same worker

Found by an independent tester, a model, at 1a0c20e6.

Status: fixed

## Promise

HANDLER-8 and HANDLER-10: one workflow does not hold up others, and a runnable run reaches a running worker.

## How it showed

No fault is needed. A worker with `maxConcurrentTasks(4)` hosts six workflows whose 30 runs repeat a step of 20 ms. In a seventh
workflow, 40 runs time out and then retry a step once. 25 s after the last deadline, 30 and 32 of them were still open, in 2 of 2 runs.
So were 38 with one task and one busy workflow, and 14 with 16 tasks and 20 busy workflows.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/shared-worker-starves-workflow.py
```

## Control run

All runs closed within 1.3 s of their deadlines with the same runs in one workflow (`CONTROL=1`), with 16 tasks and 10 busy workflows,
and at the parent of 5b1d9e89. Release ea95f00 fails too, with 31 open runs.

## Cause

Since 5b1d9e89 each workflow has a `FlowGroup`, but credits belong to a worker. While one group takes the credits, its service advances
the virtual time, and `Scheduler.offerFlow` adds that advance to the blocked group. A backlog flow that was served once thus stays
4 ahead of the clock, and live flows, which are at most 1 ahead, always precede it. `WorkerSession.isWithinShare` hides this
unless the worker has at least as many busy workflows as credits.

## Fix

A group catches up with the clock when one of its flows is served, not when they are offered. A blocked group therefore falls behind
the groups that take its credits, and is served first.

## Test

`StarvationTest.flowsOfTwoGroupsShareTheCreditsOfOneWorker` failed without the fix. This script, `storm-takes-live-share.py` and
`other-workflow-starves-queues.py` exit with 0.
