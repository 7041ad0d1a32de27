# A stateless strategy hides the lost elements of an event

Found by an independent tester, a model, at 92c3e99d. By the code it is a regression of c7b42b64. A build from before ad26115c
reports the error. ea95f00 loses the elements too. The README's known issue on getters that compute their result covers it.

Status: fixed

## Promise

VALUE-1. docs/values.md lists as an error: "Elements for a collection that has no setter, and whose getter returns a copy or a read-only view."

## How it showed

`reproductions/stateless-strategy-hides-lost-elements.py` sends `{"id": "17", "parcels": ["a", "b"]}`
over HTTP. `getParcels()` returns `order.sortParcels(this)`, where `order` is a lambda in a final field, which sorts the shipment's private list.
The handler gets an empty list and no error (2 of 2).

## Control

If the field is not final (`CONTROL=1`), or with the build from before ad26115c, the handler gets an error that names `/parcels`.

## Cause

`SetterlessProperties.hasOnlyFinalScalars` assumes that a strategy without state returns no stored element. But the getter passes `this`,
and `GetterCode` does not see which fields the implementation reads. So `readFields` holds only the strategy, and `checkView` is skipped.

## Fix

The exemption does not apply if a parameter of the abstract method can hold the getter's object.

## Test

`DecodingCheckTest.elementsThatAStrategyReadsFromTheObjectAreRefused` failed without the fix.

## Cost

Such a strategy that reads the clock can [park a replay](new-interface-clock-getter-parks-run.md) again, if the object has another unmapped field.
