# Parking at the quota fails an at-most-once step, and repeats finished parallel steps

Found by an independent tester, a model, at 6b4c81d0. Promises: LIMIT-4, STEP-8 and STEP-3.

Status: open

## How it showed

No process failed. The history of two runs exceeded a quota of 2 MB, which parked them. The operator raised the quota and
resumed them. In 2 of 2 runs:

- The run whose next step was at-most-once **failed** with `OutcomeUnknown: ... its worker was lost`. The step never executed.
- A `parallel` call of 12 steps with results of 700 KB had 20 executions.

With a large quota from the start (`CONTROL=1`), both runs completed, with 1 and 12 executions.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/quota-parking-drops-steps.py
```

## Cause

`Tasks.parkIfOverQuota` ends the task after any commit. If that commit ends with the announcement of an at-most-once step,
the next task finds an announcement without an outcome. If `CommitBuffer.drain` has split a round into several commits,
`TaskManager.onCommandApplied` drops the remaining ones.

## Proposed fix

From state machine version 3, do not park after a commit that ends with an announcement, or that its worker marks as followed by
another part of the same decision. The commit with the last result then parks the run.
