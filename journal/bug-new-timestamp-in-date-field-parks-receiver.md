# A Timestamp in a Date field parks its receiver

Found by an independent tester, a model, at 7e28daf0. ea95f00 does not have it.

Status: open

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

## Proposed fix

Write milliseconds where the declared type is `Date`, as ea95f00 does.
