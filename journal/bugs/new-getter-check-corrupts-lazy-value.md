# The check of a derived getter corrupts a lazily computed value

Found by an independent tester, a model, at 1a0c20e6. f5a15033 caused it, and ea95f00 does not have it.

Status: fixed

## Promise

VALUE-1.

## How it showed

An input class has a `@JsonCreator`, and a getter that fills a private list once, guarded by a private boolean, and returns a copy.
For `{"count": 2, "parcels": ["p0", "p1"]}` the handler got `[p0, p1, p0, p1]`, shipped each parcel twice and completed, in 2 of 2 runs.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/getter-check-corrupts-lazy-value.py
```

## Control run

Without `parcels` in the input (`CONTROL=1`), or with ea95f00, each parcel ships once.

## Cause

`SetterlessProperties.affectsGetter` changes each unassigned primitive field of the object that the handler will get, and calls the getter.
It restores that field, but not what the getter has changed meanwhile.

## Fix

The temporary change of fields is undone, which reopened [a lesser bug](new-derived-getter-parks-replay.md) until its second fix.

## Test

`DecodingCheckTest.lazyGetterAddsItsElementsOnce` failed without the fix. The script exits with 0.
