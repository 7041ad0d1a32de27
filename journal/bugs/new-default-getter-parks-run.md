# A JavaBean whose getter has a default parks its run and repeats its step

Found by an independent tester, a model, at c182902c. ea95f00 does not have it.

Status: fixed

## Promise

VALUE-2, STEP-3, and that a program that follows the docs of ea95f00 keeps working.

## How it showed

A step returns a bean with `getWarnings() { return warnings == null ? List.of() : warnings; }`, a setter, and an `equals` that
uses the getter, as Lombok's does. The run parks with "value.warnings changes from null to java.util.ArrayList", and the step runs
again at each retry: twice in 18 s, in 2 of 2 runs. A default string does the same, also in a workflow's result.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/default-getter-parks-run.py
```

## Control run

The run completes with one execution of the step if the field is set (`CONTROL=1`), and with ea95f00.

## Cause

`ValueComparison.compareFields` compares private fields. No getter and no `equals` can tell the copy from the value.
The upgrade step of CHANGELOG.md, `transient`, would stop storing the property.

A step result with Guava's `ImmutableSortedSet.of("a", "b")` in a `Set` also parks only since ea95f00, with "changes its comparator"
(one run). `hasSameComparator` does not take `Ordering.natural()` for the natural order.

## Fix

If a field is null only in the value, `ValueComparison.compareField` compares the results of its getter. A recorded value must
also be `equals` to its copy. A field that is not null is still compared itself, because a getter that masks it would lose data.
Guava's natural orderings count as the natural order. That has no test, because the tests do not depend on Guava.

## Test

`AnnotatedClassTest.defaultOfAGetterIsNoChange`. The script exits with 0.
