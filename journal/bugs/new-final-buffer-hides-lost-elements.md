# An input silently loses elements that a getter reads from a final StringBuilder

Found in the code by a model. Promise: VALUE-1.

Status: fixed

## How it showed

A class has a `@JsonCreator`, and `getLines()` splits a `final StringBuilder`. In a test, JSON with a line decoded to an object
without one. So did elements that a strategy holds in a `LongBuffer`.

## Cause

`SetterlessProperties.isFinalScalar` took each `Comparable` class of the JDK as immutable, and so skipped the getter's check.

## Fix

An `Appendable` or a `Buffer` is no final scalar. A `Date` and a `Calendar` still are: creators commonly compute an expiry, and a getter that
compares it with a clock behind an interface would park its run. A getter that computes from a changed one is under the
[known limit](new-getter-without-setter-loses-input.md#limits).

## Test

Both cases of `DecodingCheckTest.elementsOfABufferInAFinalFieldAreRefused` failed without the fix.
