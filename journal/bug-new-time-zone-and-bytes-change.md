# An unknown TimeZone becomes GMT, and 200 in a byte array becomes -56

Found by an independent tester, a model, at 7e28daf0. ea95f00 has it too.

Status: open

## Promise

VALUE-1 and VALUE-4.

## How it showed

A client sent `"+05:00"` for a `java.util.TimeZone` and `[200]` for a `byte[]`. The handler got GMT and -56, in 2 of 2 runs.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/time-zone-and-bytes-change.py
```

## Control run

`"GMT+05:00"` and `[100]` (`CONTROL=1`) decode exactly.

## Cause

`TimeZone.getTimeZone` returns GMT for an unknown ID. `ExactNumbers` checks single bytes, but no arrays of them.

## Proposed fix

Refuse both. Recorded values must replay as before.
