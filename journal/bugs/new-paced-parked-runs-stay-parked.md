# A fixed build leaves most parked runs parked

Found by an independent tester, a model, at e02860d.

Status: fixed

## Promise broken

A parked run is retried when a worker with a new build attaches (HANDLER-5; docs/concepts.md, Parking).

## How it showed

300 runs park under a build whose handler throws. The fixed build attaches with a heap of 512 MiB. The runs'
next call is a step that takes 2 s and returns a `String`. About 50 runs complete. The others stay parked,
with an idle worker, until their periodic retry, which is up to 16 minutes away. No fault is involved.

## Runs

`journal/reproductions/paced-parked-runs-stay-parked.py` takes `MAILRUN_HOME`, `BASE_PORT` and `CONTROL=1`.

| Step | Runs | Parked 15 s after the attachment |
|---|---|---|
| Returns a `String` | 3 | 251, 248 and 253 of 300 |
| Returns nothing (control) | 2 | 0 |

## Cause

On a new worker, `StepPacer` knows no result size, so it delays all but 32 of the steps.
`HandlerScheduler.listOverdueTasks` releases a task that has waited for 500 ms and has committed nothing.
On the node, `WorkflowQueue.addRun` puts a released parked run back at its retry time, and the `ParkedSweep`
has already passed it. From reading, any other release or loss of a swept task has the same effect.

## Fix

A sweep lasts until its tasks have ended, and takes back each run whose task was released or lost before its first command.

`DispatcherTest.newBuildGetsAParkedRunAgainAfterReleasingIt` failed without the fix. The script exits with 0.
