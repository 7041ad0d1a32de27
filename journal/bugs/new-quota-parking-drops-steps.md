# Parking at the quota fails an at-most-once step, and repeats finished parallel steps

Found by an independent tester, a model, at 6b4c81d0. Promises: LIMIT-4, STEP-8 and STEP-3.

Status: fixed. From 0.4.0, nodes refuse the programs of 0.1.0 and 0.2.0. See [old binaries](../old-binaries.md). The expected failures that this note names are gone.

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

## Fix

From state machine version 3, a commit that parks the run omits its trailing announcements, whose steps have not started.
A commit of announcements alone does not park, so each resumption still makes progress. Neither does one that its worker marks as
`partial`.

Never parking at an announcement was rejected: in a loop of at-most-once steps, every commit ends with one.

## Test

Both tests of `QuotaParkingTest` failed without the fix.

## Cost

A history can exceed the quota by one round of parallel steps. Workers of earlier SDKs mark no commit as partial, and nothing else tells a node that more results follow.
`TaskTest.parallelResultsOfAnEarlierSdkAreRecordedAtTheQuota` is expected to fail. Its commit is so large that an earlier SDK may have split a round there.
A fix would let such a task continue, and so let a run whose rounds all have that size exceed the quota further. That was not built.
