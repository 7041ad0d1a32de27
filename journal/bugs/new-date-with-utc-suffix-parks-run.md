# A Date with a pattern refuses a suffix that confirms its time

Found by an independent tester, a model, at 1a0c20e6. f5a15033 caused it, and ea95f00 does not have it.

Status: fixed

## Promise

VALUE-2 of ea95f00, for a program that worked there. docs/values.md now lists text after the pattern as an error.

## How it showed

A `Date` has the pattern `yyyy-MM-dd HH:mm:ss` and the time zone UTC. The inputs `2027-01-01 12:00:00 UTC` and
`2027-01-01 12:00:00 +0000` parked their runs, in 2 of 2 runs.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/date-with-utc-suffix-parks-run.py
```

## Control run

With `Z` or `+0000` and no space (`CONTROL=1`), or with ea95f00, the handler gets 12:00 UTC.

## Cause

`ExactDates.PatternDeserializer` replaces every space with `T`, and then accepts only ISO 8601.

## Fix

A suffix that names UTC is accepted if the time is the same in UTC. Other zones need a field in the pattern.

## Test

`DecodingCheckTest.suffixThatConfirmsTheTimeIsAccepted` failed without the fix. The script exits with 0.
