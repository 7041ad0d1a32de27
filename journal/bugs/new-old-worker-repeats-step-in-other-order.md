# In a mixed fleet, one idempotency key is used for two elements of a set

Found by an independent tester, a model, at 138f7b7.

Status: fixed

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

## Fix

A worker commits the `CodecRecord` before a step if the generation has none, and either the input or a scope's value decodes
differently by the second release's rules, or an earlier worker has written the history. The run then goes to no earlier SDK.

## Cost

Such a generation takes one more commit, and after the loss of its worker waits for another of this release. Until the
record is committed, the input and each scope's value are decoded once more and encoded twice. The time was not measured.

## Test

`CodecVersionTest.rulesAreCommittedBeforeAStepThatFollowsASet` and `rulesAreCommittedBeforeTheFirstStepAfterAnEarlierWorker`
failed without the fix. The script as first written is undecided with the fix, because it leaves only the old worker. It now
starts a new one if the run has not completed after 20 s, and exits with 1 without the fix and with 0 with it.
These tests replace a `DispatcherTest` case that was expected to fail. It required the node to exclude the old worker without any commit.

## Two further cases

The commit was omitted before a parallel round in which an earlier SDK had announced an at-most-once step, because an empty commit
made the announcement count as the task's own. `HistoryCursor.hasReachedStep` now requires that the task has committed entries.
For a run with keys by position, the input is also compared with its value by the rules of 0.1.0.
`CodecVersionTest.rulesAreCommittedBeforeAStepInParallelWithOneThatAnEarlierWorkerAnnounced` and
`rulesAreCommittedBeforeAStepIfOnlyTheFirstReleaseDecodesTheInputDifferently` failed without these changes.
