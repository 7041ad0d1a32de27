# Parked runs miss a fixed build if the old build restarts or a leader changes

Found by an independent tester, a model, at 6b4c81d0.

Status: open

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

## Proposed fix

Keep a bounded list of the builds that still need a sweep, and give a new leader all attached builds.

## With over 64 workers on a node

No event is needed then. With `OLD_WORKER_COUNT=120 CONTROL=1`, 93 runs stayed parked in both of two runs, and none with 60 old workers.
From reading: the fixed worker leaves a node that has over 64 others, and `WorkflowQueue.poll` then drops the sweep.
It should request the build through `RemoteBuilds` instead.
