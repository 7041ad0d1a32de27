# A restore moved deadlines by an ignored clock step

Found by an independent tester, a model, at ea95f00. Promise: BACKUP-4, TIME-4.

Status: fixed

## How it showed

Twelve waits of 30 s opened while all wall clocks were an hour ahead for a few seconds. After a backup and a
restore, each deadline was an hour later.

## Cause

A wait keeps the lag that was possible when it opened. A backup lacks the partition's catch-up counter, so the
restore added all of that lag.

## Fix

`TimeAdjustment` applies a partition's rewinds and catch-ups to a run record. Commands, the overdue listing
and the export of a backup all use it. The export keeps only the lag that is still possible at the capture.

## Test

`TimeAdjustmentTest.restoreIgnoresAStepOfTheWallClocksThatWasReverted` failed without the fix.
`restoreDoesNotShortenATimeoutThatOpenedDuringALag` checks the other direction. The tester's script exits with
0.

## Cost

None. In a backup that is taken during the step, it cannot be told from a real lag, so those timeouts are late
rather than early.
