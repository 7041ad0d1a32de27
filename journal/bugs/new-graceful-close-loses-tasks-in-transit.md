# A graceful deploy under load still parks runs under a catch

Found by an independent tester, a model, at 92c3e99d. It remains of
[graceful-deploy-parks-caught-decode-error](new-graceful-deploy-parks-caught-decode-error.md) after 20dd2bd2, with the current SDK and no fault.
A build from before ad26115c has it too, and ea95f00 does not.

Status: fixed

## Promise

VALUE-6: a caught `PayloadDecodeException` is recorded, and the handler goes on.

## How it showed

`reproductions/graceful-close-loses-tasks-in-transit.py` deploys the same code 20 times under a new build ID,
while 8 threads send malformed events. No step follows the decoding. In 3 and 2 of 20 deploys, 2 to 10 runs were parked with
"event 1, on which a lost task of another build may have acted".

## Control

With `CONTROL=1` the sends pause while the worker closes. Behind a proxy with 1 ms of delay each way, that parked runs in 0 of 6 deploys,
and so did ea95f00 without the pause. There, this commit did in 2 of 12, and the build from before ad26115c in 4 of 6.

## Cause

By the code: a stopping worker calls `closeAllSessions` as soon as it has no unfinished task, without waiting until the node has seen that it
takes no more. It never receives, and so never releases, a task that the node has assigned meanwhile. `AssignmentTable.onWorkerLost` revokes
that task, which records a loss for every runnable run of the workflow in that partition.

A session that retires, because the worker no longer selects its node, closed in the same way.

## Fix

Both close only once `NodeFrame.acknowledged_nanos` covers their last revocation of credits and their last release (`NodeSession.tryDrain`).
Tasks precede that acknowledgement on the connection, so the worker has released each as idle. The exception was a task that waits on the
node for its build's record. The node now unassigns that one if its credit has been revoked. The protocol is unchanged, and so is
the rule that a task which was sent and not released as idle is lost.

The tester proposed a last frame that declares all unreleased tasks idle. It was not built. A socket that closes with an unread task is reset, so
the node may not read that frame. And `ActiveTask.markSuperseded` drops an assignment without a release, so the declaration could be false.

## Test

The first two tests of `SessionDrainTest` and `FailedBuildsTest.taskThatAwaitsItsBuildRecordIsNotSentAfterARevocation` failed without the fix.
They replace `taskInTransitToAClosingWorkerIsNotLost`, which was wrong: it expected no loss after a revocation and a disconnection,
which is also what a node sees of a full worker that crashes in a step.

The script passed 20 of 20 deploys, but so did 8bf1b795 beside it. With the new `DELAY_MILLIS=3`, 8bf1b795 parked runs in 1 of 20 deploys,
and the fix in none. That difference is small, so the tests are the evidence.

## Cost

`Worker.close` takes one or two round trips more, and up to 2.25 s more if a connected node does not answer. Tasks of that node still count as lost.
