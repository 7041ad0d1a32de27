# A Date with a pattern ignores the rest of its text

Found by an independent tester, a model, at 7e28daf0. ea95f00 has it too.

Status: open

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

## Proposed fix

Refuse a text that the pattern does not consume. Recorded values must replay as before.
