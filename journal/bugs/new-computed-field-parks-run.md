# A getter of a field that the constructor computes parks the run

Found by an independent tester, a model, at 87530cf7. ea95f00 does not have it. Two of its four cases are regressions of ad26115c.

Status: fixed

## Promise

VALUE-2 and UPGRADE-1.

## How it showed

A `@JsonCreator` computes a private final field from its parameters, and a getter with another name returns it. Each case parks its run in 2 of 2 runs,
although the value would be exact:

- A step result whose field is an immutable list of objects without `equals`.
- A step result whose field is `Map.of("cents", 5L)` as a `Map<String, Object>`.
- Since ad26115c, a step result whose getter has `@JsonIgnoreProperties`. So did `@JsonIncludeProperties` and `@JsonTypeInfo`, in one run.
- Since ad26115c, an input with `null` for the getter's property.

In one run, so did a list of an interface type, and a list of `byte[]`.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/computed-field-parks-run.py
```

## Control run

With `@JsonIgnore` on the getters (`CONTROL=1`), or with ea95f00, all runs complete.

## Cause

`SetterlessProperties.fillCollection` decodes the elements, compares them with `equals`, and then clears an immutable collection. It does
not first check whether the collection already writes that JSON. `checkState` writes the state without the getter's annotations, and
compares a decoded `null`, which is ignored for a collection.

## Fix

Before it refuses a value, `SetterlessProperties` lets the property's own writer write the present state, and accepts that JSON.
`null` is ignored for the getter of a final field. For any other field it remains an error, since the sender may have cleared it.

## Test

All five cases of `DecodingCheckTest.getterOfAComputedFieldAcceptsOnlyItsJson` failed without the fix. The script exits with 0.
