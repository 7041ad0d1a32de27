# The comparison of decoding rules changes an input, or parks its run

Found by an independent tester, a model, at bf3837bc.

Status: fixed

## Promise broken

VALUE-1. It is a regression of 722c6aa1.

## How it showed

One input has a method `getNextStop()` that removes a stop. Another is a flat list of 3,000 stops, each with the object ID
of the next.

| `journal/reproductions/input-check-changes-input.py` | Stops visited | List |
|---|---|---|
| At d1b54075 | b, b, c | Parked with `StackOverflowError` |
| With `takeNextStop()` and 100 stops (`CONTROL=1`) | a, b, c | Completed |
| At ea95f00 | a, b, c | Completed |

## Cause

To learn whether the second release would decode an input differently, `ValueConverter.matchesFirstStrict` encodes the
object that the handler then gets, which calls its getters. Replays do not. `ValueComparison` recurses along every reference.

## Fix

`ObjectGraphs` compares the two decoded objects by reflection, in a loop, and calls no getter. `ValueComparison`, which
checks step results and sent values, defers objects below 128 levels to a list.

## Cost

An input now takes the commit of its rules also if a set has the same order but another class, since added elements would
be ordered differently, and if it holds an object that reflection cannot inspect. The two encodings are gone.

## Test

`MappedClassTest.noGetterOfAnInputIsCalledBeforeTheHandler` and `longChainOfReferencesIsComparedToItsEnd` failed without the
fix. The script exits with 0.

## Limits

From reading: the check of a value that goes to another run still encodes it a second time. A getter that changes a stored
field then normally causes an error that names the field.
