# A run with an event above 4 KB gets no task while later runs wait for the worker

Found by an independent tester, a model, at 8bf1b795. Release ea95f00 has it too.

Status: fixed

## Promise

HANDLER-10 and END-2: a runnable run reaches a running worker, and its outcome reaches its handler.

## How it showed

There is no fault. A worker keeps up with its load, but 20 new runs are always queued. A waiting run gets a payment event of 5 KB.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/prefetched-run-starves.py
```

| Nodes, `maxConcurrentTasks`, mean step | Delay of the paid run | Later runs that completed first |
|---|---|---|
| 1, 1, 0.1 s | No task in 30 s, in three runs | 261 to 269 |
| 1, 8, 1 s | No task in 40 s; 5.3 s in a second run | 294; 19 |
| 1, 8, 1 s, at ea95f00 | No task in 40 s | 321 |
| 1, 64, 8 s | No task in 40 s | 227 |
| 3, 64, 8 s | 26.9 s | 117 |
| 3, 8, 1 s | 0.3 to 4.7 s in three runs | Up to 7 |
| 1, 2,048, 20 or 60 s | 6.1 and 23.6 s | 3 and 9 |

The script's default is one handler, which removes the chance that two credits arrive together.

## Control run

With an event of 50 bytes (`CONTROL=1`), it took at most 1.3 s in three runs, and at most three later runs completed first.

## Cause

From reading: `WorkflowQueue.canLoad` admits `MIN_LOADING` runs for one credit. A run whose task needs an `ItemPrefetch` loads
asynchronously, and the next run, which needs no read, takes the credit in the same turn. `findWorkerOrRequeue` then returns the first
run to the queue and drops its items, so the next credit goes the same way. That applies to every run with items outside its record.

## Fix

A run that waits for a read reserves a credit of one worker, in tasks and in bytes, against all partitions and workflows of the node.
That replaces the estimate of how many loads a worker can afford.

## Cost

With one free credit, a queue loads one uncached run at a time instead of four, so it skips closed or deferred runs more slowly.

## Test

`CreditSharingTest.laterRunsDoNotTakeTheCreditOfARunThatIsLoading` failed without the fix. The script exits with 0.
