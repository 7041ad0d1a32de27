# A Timestamp in a Date field parks its receiver

Found by an independent tester, a model, at 7e28daf0. ea95f00 does not have it.

Status: fixed

## Promise

VALUE-2.

## How it showed

A parent starts a child with a record whose `Date` holds a `java.sql.Timestamp` with microseconds, as JDBC and JPA return it. The start is
accepted. The child has the same class, cannot decode its input and parks, in 2 of 2 runs.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/timestamp-in-date-field-parks-receiver.py
```

## Control run

With a plain `Date` (`CONTROL=1`) the child completes.

## Cause

`SqlTimestamps` writes nine digits by the value's class, and `ExactDates` refuses them by the declared type.

## Fix

A property whose declared type or element type is `Date` writes milliseconds, as at ea95f00.

## Test

`AnnotatedClassTest.timestampInADatePropertyIsWrittenAsADate` failed without the fix. The script exits with 0.

## Cost and limits

A `Timestamp` that is the whole payload, or in a property of type `Object`, keeps all its digits.
