# A timeout never fired after a release just before its deadline

Found by an independent tester, a model, at ea95f00. Promise: WAIT-12, P7.

Status: fixed

## How it showed

Of 200 holds that were released within milliseconds of the deadline, 27 and 33 left the wait overdue.

## Cause

The release was stamped before the deadline and applied after it. In between, the leader dropped the timer as
held.

## Fix

That of [overlapping holds](operator-02-overlapping-holds.md).

## Test

`TimerServiceTest.timeoutFiresAfterAReleaseThatCommitsAcrossTheDeadline`. It failed without the fix. The
tester's script exits with 0.

## Cost

None.
