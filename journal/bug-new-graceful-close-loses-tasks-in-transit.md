# A graceful deploy under load still parks runs under a catch

Found by an independent tester, a model, at 92c3e99d. It remains of
[graceful-deploy-parks-caught-decode-error](bug-new-graceful-deploy-parks-caught-decode-error.md) after 20dd2bd2, with the current SDK and no fault.
A build from before ad26115c has it too, and ea95f00 does not.

Status: open

## Promise

VALUE-6: a caught `PayloadDecodeException` is recorded, and the handler goes on.

## How it showed

[graceful-close-loses-tasks-in-transit.py](reproductions/graceful-close-loses-tasks-in-transit.py) deploys the same code 20 times under a new build ID,
while 8 threads send malformed events. No step follows the decoding. In 3 and 2 of 20 deploys, 2 to 10 runs were parked with
"event 1, on which a lost task of another build may have acted".

## Control

With `CONTROL=1` the sends pause while the worker closes. Behind a proxy with 1 ms of delay each way, that parked runs in 0 of 6 deploys,
and so did ea95f00 without the pause. There, this commit did in 2 of 12, and the build from before ad26115c in 4 of 6.

## Cause

By the code: a stopping worker calls `closeAllSessions` as soon as it has no unfinished task, without waiting until the node has seen that it
takes no more. It never receives, and so never releases, a task that the node has assigned meanwhile. `AssignmentTable.onWorkerLost` revokes
that task, which records a loss for every runnable run of the workflow in that partition.

## Proposed fix

Let the last frame of a closing session state that the worker has started no task that it has not released. The node then unassigns the rest as idle.

That has not been tried. `FailedBuildsTest.taskInTransitToAClosingWorkerIsNotLost` is expected to fail.
