# Runs were listed as overdue too early

Found by an independent tester, a model, at ea95f00. Promise: READ-4.

Status: fixed

## How it showed

Under a hold, after a correction of one hour, 12 of 12 runs were listed as overdue 30 minutes before their
deadlines.

## Cause

The listing compared the deadline of a record that was not yet adjusted to the rewind with index time.

## Fix

`TimeAdjustment` applies a partition's rewinds and catch-ups to a run record. Commands, the overdue listing
and the export of a backup all use it.

## Test

`TimeAdjustmentTest.runIsOverdueOnlyAfterItsCorrectedDeadline` failed without the fix. The tester's script
exits with 0.

## Cost

None.
