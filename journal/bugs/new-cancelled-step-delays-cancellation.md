# The backoff of a cancelled step delays the cancellation

Found by an independent tester, a model, at 6b4c81d0. Promise: END-7.

Status: fixed

## How it showed

A `parallel` call has a cancellable step with a backoff of 1 hour, and an ordinary step that fails once and has a backoff of 1 s.
A cancellation interrupts the first. In 2 of 2 runs, the run then stayed `cancelling` in a shielded sleep of 1 hour, for
which `describe` named the ordinary step. If the ordinary step does not fail (`CONTROL=1`), the run is cancelled.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/cancelled-step-delays-cancellation.py
```

## Cause

`StepBranch.countsAsAttempt` is true for the failure type `Cancelled`, so `StepRunner.awaitBackoff` includes the backoff of a step
that never runs again. From reading: it also doubles in each later round, in which the step is only skipped.

## Fix

A cancelled attempt counts as no attempt, and so has no backoff. A recorded wait keeps its deadline.

## Test

`StepReplayTest.backoffOfACancelledStepDoesNotDelayTheRetryOfAnother` failed without the fix.
