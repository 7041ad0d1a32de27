# After a restore, a malformed event parks a run for good under a catch

Found by an independent tester, a model, at 138f7b7.

Status: fixed

## Promise broken

A caught `PayloadDecodeException` is recorded and the handler goes on (VALUE-6). The exception in docs/values.md is for a lost
task of another build, and says that a worker of that build resumes the run.

## How it showed

Only one build ever runs. Its handler skips malformed payments in a `catch`. A backup is taken while a malformed and a valid
payment wait for a worker. After the restore and a restart of the node, the run parks with "on which a lost task of another
build may have acted". It stays parked after `resume`, and the valid payment is never read.

## Runs

`journal/reproductions/restore-parks-caught-decode-error.py` takes `MAILRUN_HOME`, `BASE_PORT` and `CONTROL=1`.

| Case | Runs | Outcome |
|---|---|---|
| Events sent before the backup | 2 | Parked, also after `resume` |
| Events sent after the restore (control) | 1 | Completed |
| Events sent before the backup, at ea95f00 | 1 | Completed |

## Cause

`BuildLedger.findEarlierBuilds` reports unknown earlier builds to every build for a run that was runnable before
`unknownUntil`, which a restore sets. `EventDecoder.mayFollowLostTask` then parks the run, and a retry keeps its
`runnableSince`. No build is exempt, so only code that decodes the malformed payload can go on. From reading, the mark is
also set when the ledger evicts an inactive build.

The restart is needed only because of `bug-new-restored-run-executes-both-branches.md`; any new leader should do.

## Fix

A backup stores, in each runnable run, the builds that may have its task. The ledger records that its unknown builds are
only those of a backup's cluster, until it evicts a build. If neither the run nor the ledger names another build, the task
has `allows_decode_error`, and the `catch` sees the error. `getVersion` ignores that flag, because version 0 blocks no run.
The script now completes.

A backup of state machine version 1 or 2 names no builds, so its runs enter the `catch`, as they did in those releases.
Parking them would leave no build that can resume them. The cost is up to two build IDs in each runnable run of a backup.

## Test

`RestoredBuildsTest`, and `CodecVersionTest.catchSeesAMalformedEventOfARestoredRunThatNoOtherBuildHad`.
