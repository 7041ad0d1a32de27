# In a mixed fleet, one idempotency key is used for two elements of a set

Found by an independent tester, a model, at 138f7b7.

Status: open

## Promise broken

A step has one idempotency key across attempts and deploys, distinct from every other step's (STEP-2), and a value
replays by the rules that first decoded it (UPGRADE-1; docs/values.md, Values of earlier releases).
`bug-upgrade-01-set-order.md` names this limit from reading. The user documents do not.

## How it showed

A handler ships each item of the input set `["z", "b", "a"]`. Workers of this release and of the second release are attached,
as during a rolling upgrade. The new worker is killed while it ships "z". The old one ships "a" under the same key, then
"b" and "z" under new keys. A carrier that deduplicates by key ships "z" twice and "a" never, and the run completes.

## Runs

`journal/reproductions/old-worker-repeats-step-in-other-order.py` takes `MAILRUN_HOME`, `BASE_PORT` and `CONTROL=1`.
It also needs `OLD_HOME`, a build of ea95f00.

| Case | Runs | Outcome |
|---|---|---|
| The second worker has the SDK of ea95f00 | 2 | z, b, z |
| Both have this SDK (control) | 1 | z, b, a |

## Cause

`HistoryCursor.commitBeforeStep` starts a step without a commit if the buffer is empty, so the generation has no
`CodecRecord` yet. `TaskRouter.createCompatibilityFilter` then admits a worker of protocol 2, although a build of protocol 3
has lost a task of the run. Only the opposite order is handled, by `CodecRecords.selectRecord`.

## Why it is open

No fix was attempted, for lack of time. Excluding workers of protocol 2 after a lost task would stall the run when a canary
is withdrawn. So would a commit of the `CodecRecord` before the first step, which also costs a commit for each such run.

## Test

`DispatcherTest.taskThatANewWorkerHasLostGoesToNoWorkerWithEarlierDecodingRules` is expected to fail.
