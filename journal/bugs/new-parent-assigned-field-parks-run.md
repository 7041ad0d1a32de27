# A getter of a field that the enclosing object assigns parks the run

Found by an independent tester, a model, at 87530cf7. It is a regression of ad26115c. ea95f00 does not have it.

Status: fixed

## Promise

VALUE-2 and UPGRADE-1.

## How it showed

The `@JsonCreator` of an order numbers its lines, and `Line.getIndex()` returns that field, `position`, which starts as -1. A step that returns
the order parks its run, in 2 of 2 runs, although it would decode exactly. If the field starts as 0, it parked before ad26115c too, in one run.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/parent-assigned-field-parks-run.py
```

## Control run

With `@JsonIgnore` on the getter (`CONTROL=1`), before ad26115c, or with ea95f00, the run completes with the right index.

## Cause

`SetterlessProperties.checkState` compares the getter as soon as the line is decoded, before the order's constructor has run.

## Fix

If such a check fails, `JacksonCodec` decodes the value again, and repeats the failed checks once the root value is complete.
A mapper that the application calls directly still checks at once.

## Test

`DecodingCheckTest.getterOfAFieldThatTheEnclosingObjectAssignsAcceptsOnlyThatValue` failed without the fix. The script exits with 0.

## Cost

Such a value is decoded twice. If it is refused, the error names the first getter that differed before the root was complete.
