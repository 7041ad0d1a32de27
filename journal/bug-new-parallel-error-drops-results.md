# An Error in one parallel step drops the results of the others

Found by an independent tester, a model, at e02860d.

Status: open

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

## Proposed fix

Await all attempts, and commit the finished ones before the `FailTask`. Entries are in branch order, so either let a
replay accept them in any order within a round, or record the branch with the `Error` as an attempt to retry. This is untested.
