# A full worker keeps tasks that it cannot start, and fails their at-most-once steps when it closes

Found by an independent tester, a model, at d1b5407.

Status: fixed

## Promise broken

Slow runs do not hold up others, and a runnable run reaches a running worker (HANDLER-8, HANDLER-10). `Worker.close` starts no
further step (STEP-5).

## How it showed

A worker with `maxConcurrentTasks(16)` gets a backlog. No fault is needed.

1. Each of 100 runs has a fast step and then one of 60 s. Some have not started the second 30 s after another worker, with
   2,048 handlers, has attached.
2. Each of 300 runs has an at-most-once step of 8 s, which is not paced. After SIGTERM the worker starts further ones and
   interrupts them at the shutdown timeout. Their runs fail with `OutcomeUnknown`.

## Runs

Both scripts are in `journal/reproductions`, and take `MAILRUN_HOME`, `BASE_PORT` and `CONTROL=1`.

| Script | Two runs | Control | At ea95f00 |
|---|---|---|---|
| `full-worker-keeps-queued-tasks.py` | 16 and 4 runs wait | 0 without the fast step | 16 |
| `close-fails-queued-at-most-once-steps.py` | 4 and 16 runs fail | 0 with 2,048 handlers | 12 |

## Cause

A task whose commit is in flight takes no credit, so the node sends another, which takes its handler. The first task then waits
in `HandlerScheduler.ready`. `listOverdueTasks` omits it, because it has committed entries. If those announce a step,
`TaskManager.beginStop` keeps it too, and it starts whenever a handler is free.

## Fix

A task keeps its handler from the announcement of a step until that step's result. A task with committed entries is released
when it is overdue and no handler is free for it. The cost is a replay on the next worker, and a handler that is idle during
each announcing commit.

## Test

`HandlerSchedulerTest`. Both scripts now exit with 0.
