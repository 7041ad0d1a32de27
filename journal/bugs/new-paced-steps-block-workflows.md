# Slow steps of two workflows take every handler of a worker

Found by an independent tester, a model, at e02860d.

Status: fixed

## Promise broken

One workflow's slowness does not hold up others, and a timeout reaches its handler within 5 s (HANDLER-8, WAIT-9; docs/guarantees.md, P7).

## How it showed

One node and one new worker with default settings and a heap of 2 GiB; no fault. 2,000 runs each of two
workflows execute a fast step, and then a step that blocks for 60 s and returns a `String`, as during the
outage of a partner. The timeout of a third workflow reaches its handler only when the slow steps end.

## Runs

`journal/reproductions/paced-steps-block-workflows.py` takes `MAILRUN_HOME`, `BASE_PORT` and `CONTROL=1`.

| Slow step | Runs | Timeout to handler |
|---|---|---|
| Follows a fast step, and returns a `String` | 2 | 47.9 and 48.0 s |
| Follows a fast step, and returns nothing (an earlier form of the script) | 2 | 10 ms; 41.6 s on busy cores |
| Is the first step, and returns nothing (control) | 3 | 27 to 57 ms |

With one slow workflow and 10,000 runs, the promise held (1 run).

## Cause

Only the node's `WorkerSession.isWithinShare` keeps handlers free for a further workflow: it compares a workflow's
tasks with the unused credits. Tasks in `HandlerScheduler.awaitingPacer` take no credit, and those that have
committed an entry are never released. So each workflow collects far more tasks than its share.
`StepPacer` then starts them, and `HandlerScheduler.isAtLimit` allows each workflow 1,536 of the 2,048 handlers.
Two workflows fill all of them, and `countFreeTasks` stays at 0.

From reading, the run without pacing failed because a task whose commit is in flight counts toward neither the credits nor the
node's `executingCount`, so slow commits also let a workflow exceed its share.

## Fix

One of several workflows starts a handler only while it runs fewer than three times the free handlers. Tasks over
that limit wait in one queue for each workflow. The cost is that two equally busy workflows use six sevenths of the handlers.

`CreditTest.twoBlockedWorkflowsLeaveHandlersForAThird` failed without the fix. The script exits with 0.
