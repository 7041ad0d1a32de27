# Guava's natural order counts as another comparator

Found by an independent tester, a model, at 7e28daf0. ea95f00 does not have it.

Status: fixed

## Promise

VALUE-2.

## How it showed

A step returns an `ImmutableSortedSet` in a field of type `SortedSet`. The run parks with "changes its comparator" after the step has run,
in 2 of 2 runs. In one run, an `ImmutableSortedMap` and a `TreeSet` with `Ordering.natural()` did the same.

```sh
GUAVA_JAR=guava.jar MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/guava-natural-order-parks-run.py
```

## Control run

The JDK's natural order (`CONTROL=1`) completes.

## Cause

`ValueComparison.hasSameComparator` knows Guava's natural order only if the copy is not sorted.

## Fix

Guava's natural and reverse orders are compared as those of the JDK.

## Test

`AnnotatedClassTest.guavasNaturalOrderEqualsThatOfTheJdk` failed without the fix. The script exits with 0.

## Cost and limits

value-tests depends on Guava.
