# Parked runs miss a fixed build if the old build restarts or a leader changes

Found by an independent tester, a model, at 6b4c81d0.

Status: fixed

## Promise

HANDLER-5: a parked run is retried when a worker with a new build attaches. Old and new builds may be attached together.

## How it showed

300 runs park under a build that throws. A worker with the fixed build attaches, and completes about 40 of them a second.
After the event below, it is idle while runs stay parked. Their periodic retry can be 16 minutes away.

| Event during the retries | Parked 10, 20 and 30 s later |
|---|---|
| The old build's only worker restarts, twice | 266 and 263 |
| The same at ea95f00 | 263 |
| A second old worker attaches, and one of three nodes gets SIGTERM (`TRIGGER=leader`) | 84 |

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/old-build-takes-parked-sweep.py
```

## Control run

With `CONTROL=1` no old worker attaches after the fixed one. No run is parked after 10 s, with or without the SIGTERM.

## Cause

From reading: `WorkflowQueue` has one `ParkedSweep`, and `retryParkedRuns` replaces it whenever any build gains its first worker.
`Dispatcher.onLeadershipStart` starts it only for the build of the worker that attached last. When that build fails again, the run
returns to its periodic retry, although the leader knows of a build that has not tried it.

## Fix

Each build has its own sweep, and a new leader starts one for every attached build. They run at once, so a build without credits
blocks no other. A sweep that finds a run assigned to another build takes it again when that task ends.

## Test

The three cases of `DispatcherTest.fixedBuildGetsAParkedRunAfterTheOldBuildRestarts` failed without the fix.

## Cost

A new leader retries each parked run once per attached build. A workflow has at most 8 sweeps per partition, and a ninth displaces the oldest.
