# A dead letter shows no completed steps if its event is decoded after the next wait

Found by an independent tester, a model, at 6b4c81d0. Promise: DEAD-4.

Status: fixed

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

## Fix

From state machine version 3, the worker's `ReadTracker` counts the steps of each read, and the marker of an error holds them. A replay skips
finished scopes, so a scope's record holds the steps that it has added to the read before it, and whether it has ended that read.

The same wrong answer had a second cause: `endRead` updates at most 1,000 events, and a `closeMailbox` can return more.
Each further undecodable event now refers to the first one, which gets the steps.

Dead letters that exist already are unchanged. A scope that an earlier SDK has recorded has neither field, so its steps are not
counted, and steps after it are counted even if it contained an event wait.

## Test

All three tests of `DeadLetterStepsTest` failed without the fix. The script exits with 0.

## Cost

Up to about 1 KiB of step names in such a marker or record.
