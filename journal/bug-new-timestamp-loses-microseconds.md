# An event's Timestamp or Date silently loses its microseconds

Found by an independent tester, a model, at d1b5407.

Status: fixed for `Timestamp`, open for `Date` and `Calendar`

## Promise broken

A handler gets exactly the value that was sent, or an error that names the field (VALUE-1).

## How it showed

An event had `2026-01-01T00:00:00.123456Z` in three fields. The handler got `.123Z` in the `java.sql.Timestamp`, which can hold
the value, and in the `java.util.Date`. The `Instant` was exact.

## Runs

`journal/reproductions/timestamp-loses-microseconds.py` takes `MAILRUN_HOME`, `BASE_PORT` and `CONTROL=1`. It showed in 2 of 2 runs,
and in one at ea95f00. A time in milliseconds was exact (control, 1 run).

## Cause

Jackson's `StdDateFormat` drops the digits after the third, and `TextualTimes` checks only numbers.

## Fix

`SqlTimestamps` reads and writes all nine digits of a `Timestamp` in the default format. Earlier values replay unchanged.
`AnnotatedClassTest.timestampKeepsItsNanoseconds` failed without the fix.

## Why the rest is open

`Date` and `Calendar` cannot hold the digits, so the only fix is an error. A program that works with the second release
would then make a dead letter of almost every event from a sender that writes microseconds. That was judged worse than the
loss of under a millisecond, and was not tried. `AnnotatedClassTest.dateRefusesMicroseconds` is expected to fail, and the
script exits with 1.
