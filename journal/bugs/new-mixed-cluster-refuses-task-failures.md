# An upgraded leader in a mixed cluster never records a decoding error or a worker crash

Found by an independent tester, a model, at 6b4c81d0.

Status: fixed

**Promise.** UPGRADE-1, HANDLER-2 and HANDLER-8: a run that keeps failing backs off and parks, also during a rolling upgrade.

**How it showed.** Two of three nodes are upgraded, and the workers are still those of the earlier release, as the changelog orders.

| Case | Earlier release | Mixed cluster | No node upgraded (`CONTROL=1`) | All upgraded (`CONTROL=all`) |
|---|---|---|---|---|
| 12 runs get a malformed event | ea95f00 | The 8 runs of upgraded leaders stay `running`, in 2 of 2 runs | 12 park | 12 park |
| The same | 0.1.0 | 8 retry without a backoff: 36,842 executions and 9.6 MB of worker log in 34 s | 12 park, 75 executions | Not run |
| One run halts its worker (`CASE=crash`) | ea95f00 | Still `running` after 89 killed workers in 120 s | Parks after 7 | Parks after 7 |

```sh
MAILRUN_HOME=$PWD MAILRUN_OLD_HOME=... BASE_PORT=21000 journal/reproductions/mixed-cluster-refuses-task-failures.py
```

**Cause.** At every state machine version, `FailureCommands.addDecodeFailureBuild` sets `FailTask.decode_failure_build` (43), and
`createCrashReport` sets `crashed_build_id` (60, since 6952bd7f). `version-2-schema.properties` lists neither, so below version 3
`Proposer.enqueue` refuses the leader's own command with `UPGRADE_IN_PROGRESS`. `AssignmentTable.fail` ignores that result.
It lasts as long as one node, also a dead one, holds the version back.

## Fix

Below version 3, `Proposer` removes those details from a task failure before it checks the command's version.

## Test

`FailedBuildsTest.decodingFailureIsRecordedAtEarlierVersions` and `workerCrashIsRecordedAtEarlierVersions` failed without the fix.

## Cost

None. Until the upgrade ends, such runs park as in the earlier release.
