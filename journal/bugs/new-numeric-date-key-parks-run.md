# A mapper refuses the numeric date keys that it writes

Found by an independent tester, a model, at 1a0c20e6. f5a15033 caused it, and ea95f00 does not have it.

Status: fixed

## Promise

VALUE-2 and VALUE-9.

## How it showed

A codec is built from `createMapperBuilder()` with `WRITE_DATE_KEYS_AS_TIMESTAMPS`. A step that returns a record with a
`Map<Date, Integer>` parked its run with "expected a java.util.Date key in ISO 8601", in 2 of 2 runs.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/numeric-date-key-parks-run.py
```

## Control run

Without the feature (`CONTROL=1`), or with ea95f00, the run completes.

## Cause

`ExactDates.CheckingKeyDeserializer` refuses each integer unless the property has a numeric or lenient `@JsonFormat`.

## Fix

An integer key is accepted if the mapper writes such keys.

## Test

`DecodingCheckTest.mapperReadsTheNumericDateKeysThatItWrites` failed without the fix. The script exits with 0.
