# After one exception, a run waits for a busy worker of another build

Found by an independent tester, a model, at 138f7b7.

Status: fixed

## Promise broken

A handler that throws is retried after 100 ms (HANDLER-2), slow runs do not hold up others (HANDLER-8), and a runnable run
reaches a running worker (HANDLER-10). Old and new builds may be attached together, as in the canary recipe.

## How it showed

A canary worker with `maxConcurrentTasks(4)` executes four long steps. A handler throws once on the main worker, which is
idle and would complete it at the next attempt. 30 s later the run has not been retried, and its status is `running`.
No fault is needed.

## Runs

`journal/reproductions/retry-waits-for-busy-build.py` takes `MAILRUN_HOME`, `BASE_PORT` and `CONTROL=1`.

| Case | Runs | Outcome |
|---|---|---|
| Two build IDs | 2 | Not retried within 30 s |
| One build ID (control) | 1 | Completed after 0.1 s |
| Two build IDs, at ea95f00 | 1 | Completed after 0.1 s |

## Cause

Since 9d495a53, `AssignmentTable.recordDecline` excludes a build after any exception. `TaskRouter.createUntriedFilter`
returns the other builds as long as one has an attached worker, whether or not that has a free handler.
`WorkflowQueue.findWorkerOrRequeue` then defers the run, or sends it to that worker's queue, without a time limit and
without a fallback to the first build.

## Fix

After a mere exception, a retry that has been due for 2 s goes to any compatible worker. Such a retry is thus still up
to 2 s late. A build that always throws can now park the run while the other one stays busy.

## Test

`DispatcherTest.retryAfterAnExceptionReturnsToItsBuildIfTheOtherStaysBusy` failed without the fix. The script exits with 0.
