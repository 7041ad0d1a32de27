# A set that a handler decodes from an EncodedValue changes its order in the upgrade

Found by an independent tester, a model, at 7e28daf0. It takes an upgrade from ea95f00.

Status: fixed

## Promise

UPGRADE-1 and VALUE-1.

## How it showed

A handler waits for an `EncodedValue`, calls its `decode`, and ships each parcel of a `Set`. The SDK is upgraded after the first parcel.
Parcel "a" shipped twice and "b" never, and the run completed, in 2 of 2 runs. In one run, a `Date` with microseconds that the old SDK
had decoded parked the run.

```sh
OLD_HOME=../ea95f00 MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/encoded-value-changes-set-order.py
```

## Control run

If the wait decodes the event (`CONTROL=1`), each parcel ships once.

## Cause

The rules of earlier releases apply only while the SDK decodes. An `EncodedValue` does not remember them.

## Fix

An `EncodedValue` from an entry of an earlier SDK decodes by the rules of the second release.

## Test

`CodecVersionTest.encodedValueKeepsTheRulesOfItsGeneration` failed without the fix. The script exits with 0.

## Cost and limits

An input of type `EncodedValue` can take one more commit before the first step. Bytes that a handler passes to a codec or
mapper itself have [their own fix](new-decoded-bytes-change-set-order.md).
