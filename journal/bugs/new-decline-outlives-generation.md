# After a canary has left, every task of a run waits for it

Found by an independent tester, a model, at d1b5407.

Status: fixed

## Promise broken

A timeout reaches its handler within 5 s, and a runnable run reaches a running worker (WAIT-9, HANDLER-10, DEPLOY-4).

## How it showed

A canary marks a run with a version, and the stable worker declines it once. The run continues as new, so its history has no
marker, and the canary is stopped. 15 s later, with five healthy nodes and the stable worker idle, the run's timeout takes
6 s to reach its handler.

## Runs

`journal/reproductions/decline-outlives-generation.py` takes `MAILRUN_HOME`, `BASE_PORT` and `CONTROL=1`.

| Case | Runs | Timeout to handler |
|---|---|---|
| The stable worker has declined the earlier generation | 2 | 6,038 and 6,039 ms |
| It attached after the canary had left (control) | 1 | 22 ms |
| The first case, at ea95f00 | 1 | 17 ms |

## Cause

`RunHints.clearDeclinesWithoutMarker` keeps a decline for an unknown version through every commit, also one that ends the
generation or the run. Once all remaining workers have declined, `TaskRouter.createUntriedFilter` excludes them from each
later task for the discovery time. From reading, that is 3 s on one node, 4.5 s on three and 6 s from five on.

## Fix

The declines are cleared at a commit that ends the generation, and at a commit by a worker that they list. The script's
timeout now takes 18 ms.

## Test

`FailedBuildsTest.unknownVersionExcludesNoWorkerFromTheNextGeneration` and
`unknownVersionNoLongerExcludesAWorkerThatHasCommitted`.
