# A closing worker starts paced at-most-once steps and interrupts them

Found by an independent tester, a model, at d1b5407.

Status: fixed

## Promise broken

`Worker.close` starts no further step, and a graceful shutdown loses no step that is shorter than the shutdown timeout
(STEP-5, STEP-8).

## How it showed

A new worker with a heap of 512 MB gets 300 runs. Each has an at-most-once step of 8 s that returns a `String`. The worker
gets SIGTERM 1.5 s after the first step began. It starts over 200 steps after `close`, and interrupts most of them at the
shutdown timeout. Their runs fail with `OutcomeUnknown`. No fault is needed.

## Runs

`journal/reproductions/close-starts-paced-at-most-once-steps.py` takes `MAILRUN_HOME`, `BASE_PORT` and `CONTROL=1`.

| Case | Runs | Steps started after `close` | Failed runs of 300 |
|---|---|---|---|
| The step returns a `String` | 2 | 227, 224 | 162, 160 |
| It returns a `Boolean`, and is not paced (control) | 1 | 0 | 0 |
| A `String`, at ea95f00 | 1 | 0 | 0 |

## Cause

`StepRunner.runRound` commits the start marker before `HandlerGate.enterStep` asks the `StepPacer`. Announced tasks thus
queue in `HandlerScheduler.awaitingPacer`. They have unrecorded work, so `beginStop` keeps them, and `ActiveTask.isOwned`
lets them start. From reading, those still queued at the timeout, or at a crash, fail without having started. Steps are
paced until their first result on a worker, so throughout a partner's outage after a restart, and while results are large.

## Fix

The pacer admits a step before it is announced, and the admission outlasts the announcing commit. In the script, no step now
starts after `close`, and no run fails. A step that is paced directly after another takes one more commit.

## Test

`ThreadedWorkerTest.stoppingWorkerLeavesPacedAtMostOnceStepsToAnother`.
