# An input silently loses a property that has only a getter

Found by an independent tester, a model, at c182902c. ea95f00 has it too.

Status: open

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

## Proposed fix

If `hasUnassignedField` holds, require `hasValue` for both kinds of getter, and report the property otherwise. A derived getter
that reads the clock would then fail in such a class.
