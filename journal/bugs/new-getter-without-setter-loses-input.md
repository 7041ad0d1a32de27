# An input silently loses a property that has only a getter

Found by an independent tester, a model, at c182902c. ea95f00 has it too.

Status: fixed: [such classes are refused](../value-shapes.md), and the analysis below is gone

## Promise

VALUE-1 and VALUE-5.

## How it showed

A class has a `@JsonCreator` for its ID. `getCents()` returns the field `amountInCents`, and `getLimits()` a copy of `limitMap`, which
starts as `{"max": 10}`. An HTTP client sends `"cents": 4200, "limits": {"max": 99}`. The handler gets 0 and `{"max": 10}`, and the run
completes, in 2 of 2 runs.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/getter-without-setter-loses-input.py
```

## Control run

If the fields have the names of their getters (`CONTROL=1`), the handler gets both values.

## Cause

`SetterlessProperties.findMutator` takes each getter that returns no container as derived, also if the class has an unassigned field.
For a view or a copy, `fillUnmappedCollection` compares only the sizes.

## Fix

Another value is an error if the getter returns null, 0 or false, like a field of its type that nothing assigns. A view or copy of
scalars must have the same elements, in any order. Values of earlier releases replay as before.

## Test

`AnnotatedClassTest.valueThatAGetterWithoutASetterWouldLoseIsRefused` failed without the fix. The script exits with 0.

## Second fix

[Its bytecode](new-derived-getter-parks-replay.md) now shows whether a getter returns just an unassigned field, or a view or copy of one.
Its JSON must then be the value of that field, whatever the type and the initial value. A first version compared JSON text, and refused a
`Map.of` that another process had written, so keys and nested elements may be in any order.

`AnnotatedClassTest.valueForAGetterWithAnInitialValueIsRefused` and `DecodingCheckTest.getterOfAnUnassignedFieldAcceptsOnlyItsValue`
failed without it.

## Limits

A getter that computes or formats its result keeps the first rules. Comparing it would park recorded values whenever a deploy changes
its formula. `DecodingCheckTest.valueForAFormulaOfAnUnassignedFieldIsRefused` is expected to fail.

## Failed attempt

Every scalar getter that reads an unassigned field, and no clock, was compared with its JSON. That test passed, but a class whose creator
computes a list from its only property no longer decoded, although no state was lost. Its `getGross()` was refused after a change of
the tax rate, and its `getLabel()` if the writer had another locale. Both decode today, so the attempt was undone.
Comparing only fields that some method outside the constructors assigns would need an analysis of the whole class. It was not tried.
