# A collection getter that reads the clock through an interface parks a later replay

Found by an independent tester, a model, at 54498766. ea95f00 does not have it, and a build from before ad26115c does.
By the code, ad26115c removed it and 17a73f85 brought it back. No build between them was run.

Status: fixed: a replay checks no getter, and [new runs refuse such classes](../value-shapes.md)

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

## What remains

A strategy with any other field, or in a field that is not final, still parks the run. Ignoring every field that is no container
was not built: the test's `StoredTimes` has the same interface and getter code, and would silently
[lose its elements](new-interface-call-hides-lost-elements.md). An analysis of the implementation's class was built in 5e7407f8 and
[undone](new-clock-strategy-hides-lost-elements.md), because a store can read a clock too.
`DecodingCheckTest.elementsFromAClockWithAListFieldAreIgnored` is expected to fail.
