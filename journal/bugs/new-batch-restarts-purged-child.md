# A batch of child starts starts a purged child again

Found by an independent tester, a model, at 7e28daf0.

Status: fixed

## Promise

CHILD-1: child starts take effect exactly once.

## How it showed

`reproductions/batch-restarts-purged-child.py`: two of four nodes pause for 20 s with a run retention of 5 s, while 150 parents
each start 200 children. In two runs, 78 and 145 children executed their step under two idempotency keys.

## Control

None does with a retention of 5 minutes. Nor did one with 30 parents.

## Cause

From reading: a batch has one delivery stamp. `ChildStarts.recordAnswers` renews it for a fenced child that never started.
A sibling that has run and been purged, and has no answer in that completion, then passes the fence with the new stamp.

## Fix

Each fenced child has its own renewed stamp in the open entry, and the batch's stamp never changes. Resolving the siblings before
a renewal would not suffice, because an outcome can reach the parent after it.

## Test

`DeliveryFenceTest.renewedStampOfOneChildDoesNotStartItsPurgedSiblingAgain` failed without the fix. The script exits with 0.

## Cost

A new field of state machine version 3, `StartChildEntry.renewed_stamp`.
