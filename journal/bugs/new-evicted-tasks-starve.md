# Runs outside a leader's buffer never get a task while other runs poll

Found by an independent tester, a model, at c182902c.

Status: fixed

## Promise

HANDLER-10 and END-2: a runnable run reaches a running worker of its workflow. `PROGRESS` assumes only that a worker runs.

## How it showed

There is no fault. Each run repeats a step of 50 ms and a sleep of 500 ms. The worker needs about 10 s for a round of all runs.

| Nodes, partitions, runs | Steps in 60 s | Runs without any task | That count was constant for |
|---|---|---|---|
| 1, 1, 12,000, twice | 68,465 and 66,202 | 5,015 and 3,242 | 20 s and 40 s |
| 3, 12, 60,000 | 301,822 | 19,924 | 30 s |
| 1, 1, 4,000 | 23,568 | 190 | 30 s |

Steps that retry during an outage of the system that they call should have the same effect. That was not run.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/evicted-tasks-starve.py
```

## Control run

`CONTROL=1` has 2,000 runs and a proportionally smaller worker. Each run has had a task after 30 s.

## Cause

From reading: `DueQueue.refill` scans the backlog cursor only if the buffer has at most 2,048 entries or no due run. A served run
returns through `addRun` straight into the buffer, so the buffer stays above that size, and entries in the store are never read.
The timers, the outbox and parked runs use the same queue.

## Fix

The backlog is also scanned once the buffer has yielded as many runs as it holds.

## Test

Without the fix, 6,509 of 12,000 runs got no task in `StarvationTest.evictedRunsGetTasksWhilePollingRunsKeepTheBufferFull`.
The tester's script exits with 0.

## Cost

One more scan for each 4,096 runs that a full queue yields.
