# A getter that reads two fields silently ignores its JSON value

Found by an independent tester, a model, at 1a0c20e6. ea95f00 has it too.

Status: fixed

## Promise

VALUE-1.

## How it showed

An input class has a `@JsonCreator`, and `getCents()` returns `captured ? capturedCents : 0`. For `{"id": "17", "cents": 4200}`
the handler got 0 and completed, in 2 of 2 runs.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/getter-of-two-fields-loses-input.py
```

## Control run

If the getter returns `capturedCents` alone (`CONTROL=1`), the run parks with an error that names the field.

## Cause

Since f5a15033, `SetterlessProperties.affectsGetter` changes one field at a time. Neither field alone changes the result, so the getter
counts as derived. From reading, the code before that commit refused this input.

## Fix

The temporary change of fields is undone, which reopened [a lesser bug](new-derived-getter-parks-replay.md) until its second fix.

## Test

`DecodingCheckTest.valueForAGetterOfTwoFieldsIsRefused` failed without the fix. The script exits with 0.
