# Retrying runs that were parked for worker crashes

## Problem

A run that is on several lost workers in a row is parked with `WorkerCrash`. That is a guess: a crash loop with another cause looks
the same. In 0.3.0 the guess was permanent, since the run never returned to that build without an operator. To make it wrong less often,
the last attempt waited for a worker that had outlived the lost ones (`STABLE_AGE_FACTOR`, at most 30 s). Workers that lived for over 30 s
still parked a correct run for ever ([the bug](bugs/new-crash-loop-parks-correct-run.md)), and no limit on the age can exclude that.

## Options

| Option | Result |
|---|---|
| A higher age limit | Moves the boundary, and delays every guilty run's last attempt. Above 60 s a referred worker leaves first. Not built |
| Never park for losses | A guilty run kills a worker about once a second, for ever. Not built |
| **Park, and retry at doubling intervals** | A wrong guess costs time in proportion to the crash loop's length, and nothing else |

## Decision

- A parked run returns to a crashed build at its retry time, but not in a sweep or after an election.
- Every loss of a worker that holds such a task counts as a failure, and so doubles the interval. I first counted only losses after the
  worker's report that it had started the task. A handler that halts the JVM before that report leaves would then be sent again at once.
- A worker executes one such task at a time, beside no other suspect. A guilty run thus does not postpone an innocent one that was already executing.
  The request is the old flag of a last attempt with a loss count of 10, so workers of 0.3.0 obey it too, except that they start two that
  arrive together 32 s apart.
- The worker-age check, the skipped entries of the parked index and their rescans are deleted.

## What it costs

- A regular crash loop now parks a correct run after about seven kills, where 0.3.0 held its task back for up to 30 s instead. The run shows as parked
  meanwhile, and completes at its next retry.
- A guilty run kills one more worker for each doubling.

## A wrong guess in the checker

The `steps` scenario now requires that a parked run kills at most one worker in 20 s. The first version of that check failed 4 of 200 seeds with
eight to ten kills. One in eight attempts of the workload throws instead of killing. That attempt is recorded, which is progress and unparks the
run, as documented. The check now ends at such an attempt. A step that only sometimes kills its worker thus starts again at the shortest
interval after each recorded attempt. In 0.3.0 it did the same until it was first parked.

## Tests

`DispatcherTest.runCompletesWithoutAnOperatorAfterACrashLoopWithAnotherCause`, `parkedRunReachesWorkersAtDoublingIntervals`,
`CreditTest.exclusiveTasksThatArriveTogetherExecuteOneAtATime`, and the `steps` scenario, in which half of the lethal runs now complete without a deploy.
