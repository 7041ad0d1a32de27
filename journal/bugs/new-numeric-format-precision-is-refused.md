# A time with a numeric format cannot be sent

Found by an independent tester, a model, at 7e28daf0. ea95f00 does not have it.

Status: fixed

## Promise

VALUE-2: docs/values.md says that a value is sent with the precision of its `@JsonFormat`.

## How it showed

A result parks its run if it has an `Instant` with the shape `NUMBER_INT`, a `Timestamp` with `NUMBER` or a `Duration` with the pattern `SECONDS`,
and more digits than that writes. It showed in 2 of 2 runs.

In one run, a mapper's `defaultDateFormat`, a module's `LocalDateTimeSerializer` with a pattern, `without = WRITE_DATES_WITH_ZONE_ID` and a
`java.sql.Date` with a time of day were refused too. ea95f00 sends all of them.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/numeric-format-precision-is-refused.py
```

## Control run

Whole seconds (`CONTROL=1`) complete.

## Cause

`FormatPrecision` knows neither numeric shapes nor durations.

## Fix

A numeric shape declares milliseconds, and the pattern of a duration its unit.

## Test

`AnnotatedClassTest.timeIsSentWithThePrecisionOfItsNumericFormat` failed without the fix. The script exits with 0.

## Cost and limits

The four cases of the single run are unchanged. CHANGELOG.md announces that a value which would change is refused.
