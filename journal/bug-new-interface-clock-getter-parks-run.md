# A collection getter that reads the clock through an interface parks a later replay

Found by an independent tester, a model, at 54498766. ea95f00 does not have it, and a build from before ad26115c does.
By the code, ad26115c removed it and 17a73f85 brought it back. No build between them was run.

Status: partly fixed

## Promise

VALUE-2 and UPGRADE-1, and docs/values.md: "The value for one that reads the clock is ignored".

## How it showed

A step returns an object whose `@JsonCreator` builds a strategy, in a final field with an interface type. The implementation reads the clock.
`getValidOffers()` filters the stored `offers` with it, and `getNextPickups()` returns its result. Both runs park once the getter's result
has changed, in 2 of 2 runs. Every stored field decodes exactly.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/interface-clock-getter-parks-run.py
```

## Control run

With `@JsonIgnore` on the getters (`CONTROL=1`), or with ea95f00, both runs complete.

## Cause

`SetterlessProperties.mayBeFiltered` counts the elements of the unmapped fields that the getter reads. The only one is the strategy,
which is no container, so any JSON with an element goes to `checkView`.

## Fix

If a container's getter calls an abstract method, its JSON is also ignored if each unmapped field that it reads is final, and holds an enum
or an object with only final scalar fields. Like a final scalar, such a strategy has no state beyond what the creator computes.

## Test

`DecodingCheckTest.elementsFromAnInterfaceAreIgnoredOnlyIfItsImplementationCannotStoreThem` failed without the fix.

## Second fix

For any other strategy, `GetterCode` reads the abstract method in the class of the field's object. If that reads a clock, the JSON is ignored,
as it is if the field has that class as its type. `DecodingCheckTest.elementsFromAClockWithAListFieldAreIgnored` failed without it.

## What remains

A lambda has no class file, so one that captures an object, or whose field is not final, still parks the run. So does a strategy that reaches
the clock through a further interface, or whose getter reads another unmapped field. Ignoring every field that is no container
would silently [lose the elements](bug-new-interface-call-hides-lost-elements.md) of the test's `StoredTimes`.
`DecodingCheckTest.elementsFromAClockInALambdaOfAMutableFieldAreIgnored` is expected to fail.
