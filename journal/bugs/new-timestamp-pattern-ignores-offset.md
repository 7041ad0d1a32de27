# A Timestamp with a pattern ignores the offset in its text

Found by an independent tester, a model, at 1a0c20e6. ea95f00 has it too.

Status: fixed

## Promise

VALUE-1.

## How it showed

A `java.sql.Timestamp` has the pattern `yyyy-MM-dd'T'HH:mm:ss`. For `2027-01-01T12:00:00+05:00` the handler got 12:00 UTC, five hours
later, in 2 of 2 runs. So it did for a `Date` whose pattern is the mapper's `defaultDateFormat`.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/timestamp-pattern-ignores-offset.py
```

## Control run

A text that ends with the pattern (`CONTROL=1`) decodes exactly.

## Cause

`ExactDates.needsCheck` exempts `Timestamp` and a mapper's own date format from the check of digits. The check for text after the
pattern depends on the same condition.

## Fix

`ExactDates.checkText` checks each text against the format that Jackson parses it with: the property's pattern, the mapper's
`SimpleDateFormat`, or ISO 8601. That covers `Timestamp` and map keys. Values of earlier releases replay as before.

Two related leads of the tester held:

- The pattern `.SSS` read `.5` as 5 ms. A fraction other than zero must now have three digits, or the form that its pattern writes.
  Reading it as 500 ms would need another codec version.
- The check of values between runs refused a time that a mapper's own format truncates, and a `java.sql.Date` with a time of day.
  The documents of ea95f00 allow both, so they are sent again if the value, its copy and their midpoint write the same JSON.
  `hh` without AM or PM stays refused.

## Test

In `DecodingCheckTest`, `offsetAfterThePatternOfATimestampIsRefused`, `changedTextIsRefusedUnlessRecordedEarlier`,
`textAfterThePatternOfAMapperIsRefused`, `timeIsSentWithThePrecisionOfItsMapper` and `sqlDateAndTimeAreSentWithoutTheirUnusedParts`
failed without the fix. The script exits with 0.

## Cost and limits

Senders of such texts now get a decoding error. A run parks if an unreleased build of codec version 3 has decoded one.
A subclass of `DateFormat` that an application supplies is not checked. West of UTC, Jackson reads a `java.sql.Date` as the day before,
so it is still refused there.
