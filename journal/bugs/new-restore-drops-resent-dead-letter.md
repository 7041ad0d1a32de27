# After a restore, a re-sent dead letter of 0.1.0 is dropped again

Found by an independent tester, a model, at 8edfeafe.

Status: fixed

## Promise

DEAD-8: an accepted re-send reaches its target. The README excepts only an identical event from before the upgrade.

## How it showed

0.1.0 left ten dead letters. After the upgrade, a new run got an event with the same reference ID, name and payload.
A backup of the upgraded cluster was then restored. All ten re-sends to that run answered 202 `accepted` with sequence 1.
The letters were resolved, and the run got no event (2 of 2 runs).

```sh
MAILRUN_HOME=$PWD MAILRUN_OLD_HOME=... BASE_PORT=21000 journal/reproductions/restore-drops-resent-dead-letter.py
```

## Control run

`CONTROL=1` omits the backup and the restore. The run gets all ten events.

## Cause

[The earlier fix](new-first-release-dead-letter-is-dropped.md) matches events up to `version1EndTime`. `PartitionEngine` sets
that to the start of every restore, also of a backup at version 3. Each event in the backup then counts as one that 0.1.0 can have re-sent.

## Fix

A backup stores that time in each run that existed then. Only a backup from before version 3 takes the time of its restore.

## Test

`Version1RunTest.restoreKeepsWhichEventsVersion1CanHaveResent` failed without the fix. The tester's script exits with 0.
