# A graceful deploy parks runs whose handler catches a decoding error

Found by an independent tester, a model, at 54498766. It comes from the fix of [handlers/05](bug-handlers-05-catch-sees-decoded-event.md), whose
documented cost is for lost tasks. Here nothing fails. ea95f00 does not have it, and a build from before ad26115c does.

Status: open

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

## Proposed fix

Let a worker report that it has started no unrecorded step of a released task, and do not count such a release as a loss.
