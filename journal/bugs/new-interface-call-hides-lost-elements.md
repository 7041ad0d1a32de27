# An input silently loses a collection whose getter calls a method of an interface

Found by an independent tester, a model, at 87530cf7. It is a regression of ad26115c. ea95f00 has it too.

Status: fixed

## Promise

VALUE-1.

## How it showed

An order has a `@JsonCreator` for its ID, and `getParcels()` returns a copy of `parcelList`. An HTTP client sends two parcels. The handler gets none and
the run completes, in 2 of 2 runs, if the getter sorts by a method of an interface, logs with SLF4J, or returns an `AbstractList`.
docs/values.md calls elements for a copy or a read-only view an error.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/interface-call-hides-lost-elements.py
```

## Control run

If the getter only calls `List.copyOf` (`CONTROL=1`), or before ad26115c, the run parks with an error that names the field.

## Cause

`GetterCode` takes each abstract method outside the JDK for a clock, and does not read the methods of an object that the getter creates.
`findUnmappedMutator` then omits the check of the size too.

## Fix

An abstract method without a result is no clock. If a container's getter calls another abstract method, its JSON is ignored only if
the fields that it reads hold at least as many elements, so that a filter can have produced it. Other elements within that count still
go unnoticed. A getter that creates a container class of the application may read any field.

## Test

Both cases of `DecodingCheckTest.elementsForAGetterWithUnknownCodeAreRefused` failed without the fix. The script exits with 0.
