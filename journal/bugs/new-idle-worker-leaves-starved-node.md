# An idle worker leaves a node whose other workers are all busy

Found by an independent tester, a model, at 6b4c81d0.

Status: fixed

## Promise

WAIT-9: a timeout reaches its handler within 5 s. HANDLER-10: in a cluster of any size, a runnable run reaches a running worker.

## How it showed

There is no fault. Three nodes have 120 workers with one task, each in a long step. A worker with 2,048 tasks attaches.
Then 30 runs time out, one each second.

| Commit | Timeouts over 5 s late | Longest delay |
|---|---|---|
| 6b4c81d0, twice | 10 and 5 | Still open after 43 s and 17 s |
| ea95f00 | 13 | 31.4 s |

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/idle-worker-leaves-starved-node.py
```

## Control run

`CONTROL=1` has 60 busy workers. All runs close within 48 ms of their deadlines.

## Cause

From reading: `NodeSelector.adjustSubset` leaves a node that reports over 64 workers, whether or not they have credits.
The starved node asks for one worker each 500 ms, and `WorkerDiscovery.referWorker` picks any at random, so nearly always a busy one.
A cluster of over 16 nodes uses the same referral. That was not run.

## Fix

If the worker that `referWorker` picks cannot take a task, it also refers one that can. The first referral remains, because the workers
with credits may be unable to reach the starved node, or to execute its runs.

## Test

`WorkerDiscoveryTest.refersTheOnlyWorkerWithCreditsToAStarvedNode` failed without the fix.

## Cost

A request refers up to two workers. From reading, a starved node among more than 16 may still ask several nodes before one has the idle worker.
