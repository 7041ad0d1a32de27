# Java's `Instant.now()` fitted no Python `datetime`

Found by the tester of a fix, a model, on the code of 0.5.0. Promise: PY-1.

Status: fixed

## How it showed

0 of 10 Python runs read a payment from a Java sender; on 0.4.0, all did. The fix of the decoding rules caused it.

## Cause

The decoder refused over six fractional digits, and Java writes nine.

## Fix

A subclass of `datetime` carries the digits. See [Python values](../python-values.md).

## Test

The shared case "a time keeps its nanoseconds".

## Cost

None measured.
