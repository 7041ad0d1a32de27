# A store that reads a clock hides the lost elements of an event

Found by an independent tester, a model, at 925af896. By the code it is a regression of 5e7407f8. 8bf1b795 reports the error. ea95f00 loses the elements too.

Status: fixed

## Promise

VALUE-1. docs/values.md lists as an error: "Elements for a collection that has no setter, and whose getter returns a copy or a read-only view."
It exempts a getter that reads the clock, but the second store below reads none.

## How it showed

`reproductions/clock-strategy-hides-lost-elements.py` sends an event with `"parcels": ["a", "b"]` over HTTP.
`getParcels()` delegates to a store behind an interface. One store filters its map by `Instant.now()`, and the other copies its list into one from a `Supplier`.
With either, the handler gets an empty list and no error (2 of 2).

## Control

Without these two calls (`CONTROL=1`), or with 8bf1b795, the handler gets an error that names `/parcels`.

## Cause

`SetterlessProperties.yieldsDerivedValues` takes any object for which `GetterCode.isNondeterministicWith` holds as one without stored elements.

## Fix

That half of 5e7407f8 is undone, since a silently lost element is worse than [the parked run](new-interface-clock-getter-parks-run.md) that it prevented.
The first revert also dropped the exemption of final scalar fields, which the tester noticed.

## Test

`DecodingCheckTest.elementsThatAStoreLosesAreRefusedAlthoughItReadsAClock` failed before. The script exits with 0.
