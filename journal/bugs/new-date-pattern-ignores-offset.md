# A Date with a pattern ignores the rest of its text

Found by an independent tester, a model, at 7e28daf0. ea95f00 has it too.

Status: fixed

## Promise

VALUE-1.

## How it showed

A `Date` has the pattern `yyyy-MM-dd'T'HH:mm:ss`. A client sent `2027-01-01T12:00:00+05:00`, and the handler got 12:00 UTC, five hours later,
in 2 of 2 runs.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/date-pattern-ignores-offset.py
```

## Control run

A text that ends with the pattern (`CONTROL=1`) decodes exactly.

## Cause

Jackson calls `DateFormat.parse(String)`, which stops at the end of the pattern. `ExactDates` skips each field with a pattern.

## Fix

Text after the pattern is an error, unless the whole text is the same time in ISO 8601, or the format is lenient.
Values of earlier releases replay as before.

## Test

`AnnotatedClassTest.changedKeyOrTimeIsRefusedUnlessRecordedEarlier` failed without the fix. The script exits with 0.

## Cost and limits

Senders of such values now get a decoding error. A run parks if an unreleased build of codec version 3 has decoded one.
