# A run that is parked for killing workers is reloaded for ever, and attracts no new build

Found by a model, from reading the code. Promise: HANDLER-5, HANDLER-8.

Status: fixed

## Cause

If every attached worker had a build that the run had killed, `WorkflowQueue` loaded the run again every 100 ms. It requested no worker,
so above 16 nodes, where a worker attaches to only some, that of a new build might never get the run.

## Fix

The run requests a worker of any remote build that it has not killed. If there is none it leaves the queue, and the index of parked runs
is scanned again when a build attaches or gossip reports one.

## Test

`DispatcherTest.parkedRunThatKilledTheOnlyBuildCausesNoWork` and `parkedRunRequestsARemoteWorkerOfABuildThatItHasNotKilled` failed
without the fix. Neither symptom was reproduced with real processes.
