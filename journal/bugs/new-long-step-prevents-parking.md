# A run that kills workers is never parked beside a correct run with a long step

Found by an independent tester, a model, at 37f325fb. It is a regression of 4b6c6f76.

Status: fixed

## Promise

HANDLER-8: one run's crashes do not hold up others. A handler that keeps crashing parks its run.

## How it showed

One run halts its JVM 2 s into its step. A run of another workflow has a step of 60 s. A supervisor restarts the only worker.

| Case | Dead workers | Result |
|---|---|---|
| 37f325fb, two runs | 17 in 240 s and 21 in 331 s, in the end one every 37 s | Both runs are still running |
| 9cc3265a, the parent of 4b6c6f76, two runs | 13 in about 50 s | Parked, and the correct run completes after 111 s |
| Without the correct run (`CONTROL=1`), one run | 7 | Parked after 42 s |

It first showed with three nodes and a step of 40 s. With a step of 20 s the run was parked (one run).
So it was with three workers and nine correct runs (three runs).

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/long-step-prevents-parking.py
```

## Cause

`SuspectQueue` relies on the run with the most losses starting first, so that it executes alone. `TaskRouter.createStabilityFilter`
now withholds that run's last attempt from a new worker, while the correct run, also a suspect, starts there at once.
The guilty run follows after the longest interval of 32 s, and kills the worker during the other's step.
Neither was alone, so `AssignmentTable.onWorkerLost` counts nothing, and the same happens on the next worker.

## Fix

A task says whether it is the last attempt. From 10 losses on, such a task starts only when no other suspect executes on its worker.
The correct run thus ends its step first, and the next loss counts against the other.

## Test

`CreditTest.lastAttemptOfASuspectWaitsForTheLongStepOfAnother` failed without the fix.

## Cost

A correct run that a crash loop has brought to its last attempt and to 10 losses waits for the current steps of the other suspects, however long they take.
