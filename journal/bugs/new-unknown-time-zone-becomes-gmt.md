# An unknown TimeZone becomes GMT

Found by an independent tester, a model, at 7e28daf0. ea95f00 has it too.

Status: fixed

## Promise

VALUE-1 and VALUE-4.

## How it showed

A client sent `"+05:00"` for a `java.util.TimeZone` and `[200]` for a `byte[]`. The handler got GMT and -56, in 2 of 2 runs.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/unknown-time-zone-becomes-gmt.py
```

## Control run

`"GMT+05:00"` and `[100]` (`CONTROL=1`) decode exactly.

## Cause

`TimeZone.getTimeZone` returns GMT for an unknown ID. `ExactNumbers` checks single bytes, but no arrays of them.

## Fix

`ExactDates` refuses an ID that became GMT, unless it means UTC. Values of earlier releases replay as before.
The byte array is no bug, and has left the script: an array of unsigned bytes keeps its bits.

## Test

`AnnotatedClassTest.changedKeyOrTimeIsRefusedUnlessRecordedEarlier` failed without the fix. The script exits with 0.

## Cost and limits

Senders of such values now get a decoding error. A run parks if an unreleased build of codec version 3 has decoded one.
