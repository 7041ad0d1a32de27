# The payload of a resolved dead letter was not deleted

Found by an independent tester, a model, at ea95f00. Promise: END-11.

Status: fixed

## How it showed

A dead letter that was acknowledged or re-sent after the history retention still had its payload 24 s later.

## Cause

The purge skips an unacknowledged dead letter, and never returns to it.

## Fix

From version 3, resolving a dead letter deletes its payload if the history has been purged.

## Test

`PayloadLifetimeTest.deadLetterThatIsResolvedAfterTheHistoryRetentionLosesItsPayload` failed without the fix.
The tester's script exits with 0.

## Cost

None.
