# An ignored helper isError() silently drops the field error from a step result

Found by an independent tester, a model, at d1b5407.

Status: fixed

## Promise broken

A step result that would decode to another value parks the run (VALUE-1, VALUE-8).

## How it showed

A bean has `String error` with a getter and a setter, and the helper `@JsonIgnore boolean isError()`. A step returned it with
the error "card declined". The handler got a null error, and completed the order as shipped.

Jackson applies the annotation to all members with that property name, so docs/values.md can be read as excluding the field.
But the annotated method has another type than the field, and ea95f00 parked the run.

## Runs

`journal/reproductions/ignored-predicate-drops-field.py` takes `MAILRUN_HOME`, `BASE_PORT` and `CONTROL=1`.

| Case | Runs | Outcome |
|---|---|---|
| The helper is `isError()` | 2 | Shipped |
| It is `isFailed()` (control) | 1 | Cancelled |
| `isError()`, at ea95f00 | 1 | Parked |

## Cause

Since the fix of bug-handlers-11-ignored-field.md, `MappedFields.findIgnoredNames` exempts each field whose name Jackson ignores
from the comparison, whichever member has the annotation.

## Fix

A field that is no boolean is compared if only its `is` method is ignored. The run parks with the field's name, as at ea95f00.

## Test

`MappedClassTest.fieldWithTheNameOfAnIgnoredPredicateIsCompared` failed without the fix. The script exits with 0.
