# The nearest node gets every free handler of a busy worker

Found by an independent tester, a model, at 6b4c81d0.

Status: fixed by [new credits](../credits.md), which replace the reservations below. Shares of runs still differ, by a bounded factor.

## Promise

HANDLER-10 and END-2: a runnable run reaches a running worker. `PROGRESS` does not assume spare capacity.

## How it showed

There is no fault. A proxy delays a worker's traffic with two of three nodes, as between zones. Each run repeats a step and a sleep of 100 ms.

| Tasks, step, delay each way | Runs without any step in 140 s | Most steps of one run |
|---|---|---|
| 1, 1 s, 2 ms | 10 of 18 | 59 |
| 1, 1 s, 5 ms | 11 of 18 | 60 |
| 4, 10 s, 2 ms | 8 of 21 | 11 |

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/fastest-node-takes-worker.py
```

## Control run

`CONTROL=1` delays all three nodes alike. Every run executes at least two steps.

## Cause

From reading: for one free handler, `NodeSession.computeShare` gives every node a credit. The first task to arrive starts.
The others are released after 500 ms, and lose the same race next time. It matters if handlers become free less often than that.

## Fix

`CreditAllocator` queues each node and workflow whose task was released for lack of a handler, and reserves the next handler for the first of them.

That alone still left one of the script's 18 runs without a step: a released run went to the end of its queue, and another took its reserved handler.
Now a node sends a released task before all others, but only once in a row, so that one which no worker can start blocks nothing.

The script then passed, but six runs still got 108 of 138 steps. A full worker now revokes its last credit, and did so before a slower
node had used it. So an unused credit for a handler that has become free lasts at least 50 ms.

## Test

In `CreditTest.nodesAlternateOnTheOnlyHandlerOfAWorker`, three nodes got 12, 0 and 0 handlers without the fix, and 4 each with it.
`DispatcherTest.releasedTaskPrecedesTheQueueOnlyOnce` failed without the second part.

## Second cause

After those three changes, six runs still got 111 of 138 steps, and one got none in 140 s. A trace of all assignments showed that
the nodes now alternated, and that the favoured runs were each alone in a partition. The task of a timeout counted as live if no other
run of its partition waited, even if no worker had a credit. Such a partition had weight 32, and one with several runs had weight 8.

`WorkflowQueue` now also requires a credit, as the table of weights in `docs/architecture.md` says.
`DispatcherTest.timeoutThatWaitsForACreditHasTheWeightOfTheBacklog` failed without that. One run of the script on each traced build:

| Build | Steps of a run | Longest wait |
|---|---|---|
| Before | 1 to 20 | 114 s |
| After | 3 to 15 | 63 s |

The three earlier changes remain. In the trace, two of three steps used a reservation and a released task. The script was not run
without the third, which `nodesAlternateOnTheOnlyHandlerOfAWorker` covers with a node that dispatches 30 ms late.

## Still open

Nodes, and the queues of their partitions and workflows, get equal shares however many runs wait in each. So the longest wait
exceeds the 18 s that one step of every run takes.
Expected to fail: `DispatcherTest.runsInQueuesOfDifferentLengthsGetSimilarSharesOfABusyWorker`, in which one of 18 runs gets 90 of 180 tasks.

## Cost

If another worker has taken the released task, the reserved handler is idle for up to 250 ms, and other nodes send this worker no task of that workflow meanwhile.
While no worker has a credit, live tasks can overtake the task of a single timeout.
