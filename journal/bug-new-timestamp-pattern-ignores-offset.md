# A Timestamp with a pattern ignores the offset in its text

Found by an independent tester, a model, at 1a0c20e6. ea95f00 has it too.

Status: open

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

## Proposed fix

Apply `PatternDeserializer` to `Timestamp`, and to a mapper's `SimpleDateFormat`.
