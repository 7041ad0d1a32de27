# A getter whose strategy reads an excluded field parks the run

Found by an independent tester, a model, at 8bf1b795. ea95f00 does not have it. By the code it is a regression of dd8165d2.

Status: fixed

## Promise

VALUE-2 and UPGRADE-1: `transient` and `@JsonIgnore` fields are not stored. The README's known issue covers only a strategy that reads the clock.

## How it showed

A step returns an object with a `@JsonCreator`, a `transient` list and an enum strategy in a final field. `getMessages()` returns
`formatter.formatNotes(this)`, which copies that list. The run parks with "the property has no setter", in 2 of 2 runs.
Every stored field decodes exactly. `@JsonIgnore` in place of `transient` does the same.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/strategy-over-excluded-field-parks-run.py
```

## Control run

If the getter passes the list and not `this` (`CONTROL=1`), or with ea95f00, the run completes.

## Cause

With `GetterCode.mayPassBean`, `SetterlessProperties.findUnmappedMutator` always calls `checkView`. But the only unmapped field is the
stateless strategy, so no element can be lost.

## Fix

If the strategy can get the object, the exemption applies if all its unmapped fields qualify, and not only those that the getter reads.

## Test

`DecodingCheckTest.elementsThatAStrategyReadsFromAnExcludedFieldAreIgnored` failed without the fix. The script exits with 0.
