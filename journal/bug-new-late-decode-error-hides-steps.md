# A dead letter shows no completed steps if its event is decoded after the next wait

Found by an independent tester, a model, at 6b4c81d0. Promise: DEAD-4.

Status: open

## How it showed

A handler reads a payment, completes the step `ship`, waits for customs, and then fails to decode the payment in a step.
In 2 of 2 runs, the dead letter had empty `completedSteps`, on which an operator bases a forced re-send. If the handler
decodes before the second wait (`CONTROL=1`), it shows `ship`.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/late-decode-error-hides-steps.py
```

## Cause

`LastReads.endRead` copies the steps only to events that are undecodable already. `LastReads.recordUndecodable` ignores
an event of an earlier read, and `DeadLetters.describeDeadLetter` then reports 0 steps.

## Proposed fix

Let the worker, which has replayed that part of the history, put the steps into the marker of the error.
Or report the steps of such an event as unknown.
