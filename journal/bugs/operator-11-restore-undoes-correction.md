# A restore undid a correction of time

Found by an independent tester, a model, at ea95f00. Promise: BACKUP-4, TIME-9.

Status: fixed

## How it showed

After a correction of 30 s, restored waits ended 23 to 27 s later than those of the source.

## Cause

A run is adjusted to a rewind at its next command. The backup copied records that had had none, and the
restore marked them as adjusted.

## Fix

`TimeAdjustment` applies a partition's rewinds and catch-ups to a run record. Commands, the overdue listing
and the export of a backup all use it. The export also converts `runnable_since`, an index time, and the time
of the next purge.

## Test

`TimeAdjustmentTest.restoreKeepsTheCorrectionOfARewind` failed without the fix. The tester's script exits with
0.

## Cost

None.
