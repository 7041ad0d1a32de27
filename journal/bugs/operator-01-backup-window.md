# A backup reported a window in the future

Found by an independent tester, a model, at ea95f00. Promise: BACKUP-1.

Status: fixed

## How it showed

After a correction of cluster time by 60 s, the window of a backup began 55 s after the command had returned.
Senders that repeated from there lost 100 of 200 sends, and `restore` refused the file until then.

## Cause

`BackupSession.getTime` returned index time, which includes the sum of all rewinds.

## Fix

It returns cluster time. `TimeAdjustment` applies a partition's rewinds and catch-ups to a run record.
Commands, the overdue listing and the export of a backup all use it, so a restored run is also dispatched and
delivers at once.

## Test

The `corrected-backup` scenario of the simulator, and `TimeAdjustmentTest.restoreAfterARewindDelaysNoWork`.
Both failed without the fix. The tester's script exits with 0.

## Cost

A backup decodes and encodes each run record. A file that an earlier release wrote after a correction keeps
its wrong window.
