# A busy worker releases a run at the second page of its history, again and again

Found by an independent tester, a model, at 8bf1b795.

Status: fixed

## Promise

HANDLER-10 and END-2: a runnable run reaches a running worker, and its outcome reaches its handler.

## How it showed

There is no fault. A worker keeps up with its load, but two new runs are always queued. A run that has read three events of 600 KB gets
its last event after a deploy. A history of over 1,024 entries has several pages too.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/paged-history-never-replays.py
```

| Nodes, `maxConcurrentTasks`, mean step | The run | Replays begun | Later runs that completed first |
|---|---|---|---|
| 3, 1, 2 s | Open after 60 s | 13 | 30 |
| 1, 1, 2 s | Open after 60 s | 6 | 27 |
| 3, 4, 8 s | Open after 60 s | 6 | 24 |
| 1, 4, 8 s | Completed after 24 s | 2 | 6 |
| 3, 1, 2 s, at ea95f00 | Open after 60 s | 1 | 27 |

## Control run

With events of 5 KB (`CONTROL=1`), the run completed after 1.0 s and one replay.

## Cause

From reading: a task gives up its handler while it reads a page, so the worker grants a credit, and another run's step takes the handler.
The task then waits in `HandlerScheduler.ready`, and `listOverdueTasks` releases it after 500 ms. Its next task replays from the first page.
That repeats while handlers become free less often than about twice a second. [Its slow load](new-prefetched-run-starves.md) also loses it credits on the node.

## Fix

A task keeps its handler while it reads a page, as after an announcement, unless its node has become silent. Exempting it from the release
instead would have left it behind long steps while other workers are idle.

## Cost

A handler is idle during the read.

## Test

`HandlerSchedulerTest.replayKeepsItsHandlerWhileItReadsAPage` failed without the fix. The script exits with 0.
