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

## Failed attempt

In f5a15033 an unassigned primitive field counted only if a temporary change of it changed the getter's result. That
[corrupted lazy values](new-getter-check-corrupts-lazy-value.md) and [hid lost input](new-getter-of-two-fields-loses-input.md),
so it was undone.

## Fix

`GetterCode` reads the bytecode of a getter, and of up to 256 methods outside the JDK that it reaches, including lambdas. It executes nothing.
The JSON is compared with a getter's result only if that reads an unmapped field other than a final scalar, and reads no clock or random number.

Skipping the comparison in replays was considered. It would leave the first decoding of an expired quote an error, and would let
a deploy that removes a setter lose a recorded value silently.

## Test

`AnnotatedClassTest.getterThatReadsNoUnassignedFieldIsDerived` and `DecodingCheckTest.resultOfAClockOrOfAnEarlierFormulaIsIgnored`
failed without the fix. The script exits with 0, and so do those of the two bugs of the failed attempt.

## Cost and limits

The SDK contains a private copy of ASM. It reads class files once for each getter without a setter in a class with an unmapped field.
A getter without a class file counts as reading every field. A clock is recognized by the names of its methods. A `Supplier`, and an abstract
method outside the JDK, count as one, so the JSON value of a getter that calls them is ignored, as at ea95f00.
