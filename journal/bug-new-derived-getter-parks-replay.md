# A getter that reads the clock parks a later replay

Found by an independent tester, a model, at 7e28daf0. ea95f00 does not have it.

Status: fixed

## Promise

VALUE-2 and HANDLER-4.

## How it showed

A step returns a quote with a `@JsonCreator`, a private boolean that the constructor computes, and `isValid()`, which reads the clock.
Once the quote has expired, its recorded `"valid": true` is refused and the run parks, in 2 of 2 runs. So does a derived list of labels.
In one run, `getSecondsLeft()` next to a cached hash code did the same.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/derived-getter-parks-replay.py
```

## Control run

A quote that does not expire (`CONTROL=1`) replays.

## Cause

`SetterlessProperties` takes a getter for the view of a field if both have the initial value of one type, or, for a collection, if the class has
any unassigned field. It never checks that the getter reads that field.

## Fix

An unassigned primitive field counts only if a temporary change of it changes the getter's result.

## Test

`AnnotatedClassTest.getterThatReadsNoUnassignedFieldIsDerived` failed without the fix. The script exits with 0.

## Cost and limits

A field that is no primitive still counts, as does one that the getter reads together with the clock.
