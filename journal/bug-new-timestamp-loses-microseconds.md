# An event's Timestamp or Date silently loses its microseconds

Found by an independent tester, a model, at d1b5407.

Status: open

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

## Proposed fix

Let `TextualTimes` refuse a nonzero digit after the third for `Date`, its subclasses and `Calendar`. That needs the current codec
version, so that earlier values replay unchanged.
