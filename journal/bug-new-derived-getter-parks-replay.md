# A getter that reads the clock parks a later replay

Found by an independent tester, a model, at 7e28daf0. ea95f00 does not have it.

Status: open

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

## Failed attempt

In f5a15033 an unassigned primitive field counted only if a temporary change of it changed the getter's result. That
[corrupted lazy values](bug-new-getter-check-corrupts-lazy-value.md) and [hid lost input](bug-new-getter-of-two-fields-loses-input.md),
so it was undone. Finding the fields that a getter reads in its bytecode has not been tried.

## Test

`AnnotatedClassTest.getterThatReadsNoUnassignedFieldIsDerived` is expected to fail.
