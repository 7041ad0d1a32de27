# An Error in one parallel step drops the results of the others

Found by an independent tester, a model, at e02860d.

Status: fixed

## Promise broken

Only a failed attempt or a crashed, frozen or cut-off worker repeats a step, and an at-most-once step reports
`OUTCOME_UNKNOWN` only if its worker is lost (STEP-3, STEP-8, STEP-9; docs/workflows.md, Steps).

## How it showed

Two steps of a parallel group succeed. Half a second later the third throws a `NoClassDefFoundError`, once. The
ordinary step runs a second time. The at-most-once step, which succeeded, is recorded as `OutcomeUnknown`,
"its worker was lost", and the run fails. No process failed.

## Runs

`journal/reproductions/parallel-error-drops-results.py` takes `MAILRUN_HOME`, `BASE_PORT` and `CONTROL=1`.

| Third step throws | Runs | Result |
|---|---|---|
| An `Error` | 2 | The run fails, and the ordinary step executes twice |
| An `IOException` (control) | 2 | The run completes, and both execute once |

## Cause

`AttemptExecutor.executeAll` propagates the first `ExecutionException` and cancels the other attempts.
`StepRunner.execute` then fails the task with no entry of the round. From reading, a result that does not survive
its round trip (`IncompatibleValueException`) takes the same path.

## Fix

`AttemptExecutor` awaits all attempts. Unless each has thrown, the round is committed before the task fails. The
attempt with the `Error` is recorded as a retry that counts as no attempt, so it then fails alone and parks the run as before.
The cost is that the failure is reported only when the slowest step of the round has ended.

`StepReplayTest.errorInAParallelStepKeepsTheResultsOfTheOthers` failed without the fix. The script exits with 0.
