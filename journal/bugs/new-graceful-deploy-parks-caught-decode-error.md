# A graceful deploy parks runs whose handler catches a decoding error

Found by an independent tester, a model, at 54498766. It comes from the fix of [handlers/05](handlers-05-catch-sees-decoded-event.md), whose
documented cost is for lost tasks. Here nothing fails. ea95f00 does not have it, and a build from before ad26115c does.

Status: fixed. From 0.4.0, nodes refuse the programs of 0.1.0 and 0.2.0. See [old binaries](../old-binaries.md). The expected failures that this note names are gone.

## Promise

VALUE-6, HANDLER-4 and UPGRADE-1.

## How it showed

A malformed payment arrives during a step. `Worker.close` lets the step finish, and a worker with another build ID starts. The run parks with
"on which a lost task of another build may have acted", although its handler catches the error, and stays parked after `resume`, in 2 of 2 runs.
By docs/values.md, only the old build or code that decodes the malformed payload resumes it.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/graceful-deploy-parks-caught-decode-error.py
```

Of 40 busy runs that got only malformed events, a rolling deploy parked 18, and one from a worker of ea95f00 parked 30, in one run each.

## Control run

With the same build ID (`CONTROL=1`), or with ea95f00, the run completes. So does one whose event arrives after the first worker has closed.

## Cause

A closing worker releases its tasks. `AssignmentTable.release` calls `revoke`, which calls `onTaskLost` as after a crash.
`EventDecoder.mayFollowLostTask` then holds for each of the partition's runs of that workflow that was runnable at that time.

## Fix

A worker lists a released task in `ClientFrame.idle_released_tasks` too, if its handler is not executing, no command is pending, no step is announced,
and every started step is committed. The node then records no loss, unless it has a commit of the task in flight. Earlier losses stay recorded.
The cost is a new field, which earlier nodes ignore.

## What no fix can reach

An earlier SDK sends the same frame for an idle task and for one whose step `Worker.close` has interrupted. The node sees the same
commits and frames in both cases, so it must assume the second, or a run could execute both branches.
`FailedBuildsTest.idleTaskOfAnEarlierSdkIsNotLost` is expected to fail.

## Test

`IdleReleaseTest`, and `releasedTaskIsLostUnlessItWasIdle` and `idleReleaseKeepsAnEarlierLoss` in `FailedBuildsTest`.
