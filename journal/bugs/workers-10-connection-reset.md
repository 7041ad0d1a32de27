# One TCP reset repeated the steps of a worker

Found by an independent tester, a model, at ea95f00. Promise: STEP-3, STEP-8.

Status: fixed

## How it showed

After one reset, 10 of 10 ordinary steps ran twice, and 10 of 10 at-most-once steps had an unknown outcome.

## Cause

The node took a closed connection for a dead worker and reassigned its tasks at once. The worker reconnected
only at its next tick, and its reclaim was refused.

## Fix

A closed connection keeps its assignments for 0.6 s (`Dispatcher.detachAfterReconnectPeriod`). A reclaim by
the same worker takes an assignment over from its earlier connection, also if the node has not seen the close.
A worker with tasks to reclaim connects at once. A worker that timed out gets no such period.

## Test

`DispatcherTest.reconnectedWorkerKeepsItsTask` and `taskOfAWorkerThatDoesNotReconnectMoves`. 28 of 45 seeds of
the new `step-connectivity` scenario, which has this fault and two others, fail without the fixes. 200 of 200
pass with them. The tester's script exits with 0.

## Cost

The tasks of a killed worker move 0.6 s later. A kill and a reset look the same to the node, so no period can
be left out for a kill.
