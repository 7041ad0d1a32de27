# A null delegating property lets a bean lose a collection silently

Found by an independent tester, a model, at dfe7d841. 9535366c brought it back. ea95f00 has it too.

Status: fixed

## Promise

VALUE-1.

## How it showed

A bean creates its field `itemList` lazily, and `getItems` returns an unmodifiable view. `getZip` and `setZip` delegate to the
field `postalCode`. With an input of two items and a null postal code, the handler got no item, and the run completed, in 2 of 2 runs.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/delegating-property-hides-lost-elements.py
```

## Control run

`CONTROL=1` sends a postal code. The run parks with an error that names `/items`. So it does with a null postal code
and the `SetterlessProperties` from before 9535366c.

## Cause

`SetterlessProperties.hasUnassignedField` matches fields to accessors by `equals`. The null of `getZip` claims the null of `itemList`,
so `items` counts as derived. From reading, two empty lists match likewise.

## Fix

An accessor claims only a field of a compatible type, and none if the collection or map of another property has its value.

## Test

`AnnotatedClassTest.delegatingPropertyAccountsForNoFieldThatIsAlsoNull` failed without the fix. The tester's script exits with 0.
