# A deferred check of a getter overwrites a collection of the enclosing object

Found by an independent tester, a model, at 54498766. It is a regression of 27e76082. ea95f00 does not have it.

Status: fixed

## Promise

VALUE-1 and UPGRADE-1.

## How it showed

The constructor of a record gives one of its lists to each nested object, whose getter returns it. Both runs complete with a wrong result, in 2 of 2 runs.

- An input has the recipients `a` and `b`, and its parcel lists only `a`. The handler gets a shipment whose only recipient is `a`.
- A step returns an invoice whose constructor sets a `transient` base amount in each tax. The handler gets copies of the taxes without it, and computes 0 in place of 200.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/deferred-check-overwrites-collection.py
```

## Control run

With `@JsonIgnore` on the getters (`CONTROL=1`), or with ea95f00, both results are right. A build from before ad26115c parks both runs with an error that names the field.

## Cause

`DeferredChecks` repeats the whole mutator, which is not only a check. Once the root is complete, `fillUnmappedCollection` finds the
enclosing object's list in the nested object's field, and `fillCollection` replaces its elements with those of the nested JSON.

## Fix

In a deferred check, `fillCollection` replaces no element. It accepts the JSON only if the collection equals it or writes it.
Any other JSON is an error that names the property.

## Test

`DecodingCheckTest.deferredCheckDoesNotChangeACollectionOfTheEnclosingObject` failed without the fix.

## Cost

The script's shipment parks its run, where ea95f00 ignored the parcel's recipients. One shared list cannot hold both JSON values.
