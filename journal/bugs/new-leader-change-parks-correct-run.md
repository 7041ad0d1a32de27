# A node restart or a deploy during a crash loop of workers parks a correct run

Found by an independent tester, a model, at 37f325fb. It is a gap in [the fix](new-crash-loop-parks-correct-run.md) of 4b6c6f76.

Status: fixed

## Promise

HANDLER-4: only a failing handler parks its run. The README excepts irregular crash loops, and those whose workers live for over 30 s.

## How it showed

A supervisor kills the only worker 2 s after each attachment, and the run's step takes 5 s. After the loop, a worker stays up for 40 s.

| After the eighth kill | Result |
|---|---|
| The node restarts gracefully (`TRIGGER=restart`), two runs | Parked with `WorkerCrash` by the 11th kill, and stays so |
| The workers get another build ID (`TRIGGER=deploy`), two runs | The same by the 9th kill, which is that build's first |
| Nothing (`CONTROL=1`), one run | Not parked after 15 kills, and completes |

With `TRIGGER=parked`, a build that throws has parked the run, and the loop hits the fixed build. In two runs, three kills barred
that build from the run. After two kills the run completed.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 TRIGGER=restart journal/reproductions/leader-change-parks-correct-run.py
```

## Cause

`TaskRouter.createStabilityFilter` is all that withholds the last attempt, and it passes a new worker in each case.

- The failure count of 4 is in the log, but `stableAgeMicros` is in `RunHints`, which every new leadership starts empty.
  It stays 0 until the third loss, and that is also the first loss that counts, so it parks the run.
  From reading, so does a transfer of leadership, a split, or the eviction of the hint.
- A build that is not in `crashedBuildIds` skips the check, but inherits the count and the survival time. One loss thus
  parks the run for both builds. A deploy or rollback is the usual first reaction to a crash loop.
- `isAtLastAttempt` is false for a parked run, although one counted loss then adds the build to `crashedBuildIds`.

## Fix

A loss at the last attempt counts only if the leader had an estimate of the stable age, and the worker had reached it when the task started.
After a worker of a build without a recorded crash is lost at that attempt, the workers of all builds need that age.

## Test

Both cases of `DispatcherTest.crashLoopParksNoRunAfterALeaderChangeOrADeploy` failed without the fix. They also check that the loss of a stable worker still parks the run.

## Cost

A run that does kill workers kills one more per leadership. After it has killed two builds, a third may wait up to 30 s for its last attempt.
