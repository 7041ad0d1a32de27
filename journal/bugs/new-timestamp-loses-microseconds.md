# An event's Timestamp or Date silently loses its microseconds

Found by an independent tester, a model, at d1b5407.

Status: fixed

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

`Date` and `Calendar` cannot hold the digits, so `ExactDates` reports an error that names the field, also for a map key.
`@JsonFormat(lenient = OptBoolean.TRUE)` drops them instead. A value that either earlier release decoded replays as before.

## Test

`AnnotatedClassTest.dateRefusesMicroseconds`, `dateFieldsDropNoDigitsUnlessLenientOrRecordedEarlier` and
`CodecVersionTest.dateThatTheFirstReleaseTruncatedStillReplays`. The script exits with 0.

## Cost

A program whose senders write microseconds into a `Date` gets the error that the documents of ea95f00 promise, where that release
dropped the digits. It needs the annotation or an `Instant` before the upgrade; CHANGELOG.md says so. A run parks if an unreleased
build of codec version 3 has decoded such a value.
