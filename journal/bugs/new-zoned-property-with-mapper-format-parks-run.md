# A date with a time zone annotation parks its sender under a mapper's format of days

Found by an independent tester, a model, at 54498766. ea95f00 does not have it, and a build from before ad26115c does.

Status: fixed

## Promise

VALUE-9 and UPGRADE-1, and docs/values.md: a value is sent "with the precision of a `@JsonFormat` or of the mapper's format".

## How it showed

The mapper's date format is `yyyy-MM-dd`, and a `Date` of the result has `@JsonFormat(timezone = "Europe/Berlin")`.
The run parks with "value.day changes to another java.util.Date", in 2 of 2 runs.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/zoned-property-with-mapper-format-parks-run.py
```

## Control run

If the annotation repeats the pattern (`CONTROL=1`), or with ea95f00, the run completes with the right day.

## Cause

`MappedFields.isSameTime` writes both times in the mapper's zone, where midnight in Berlin is on the previous day.

## Fix

`isSameTime` also writes both times in the property's time zone.

## Test

`DecodingCheckTest.precisionOfAMapperAppliesInTheTimeZoneOfAProperty` failed without the fix.
