# A set that a handler decodes from bytes changes its order in the upgrade

Found by an independent tester, a model, at 1a0c20e6. It takes an upgrade from ea95f00.

Status: open

## Promise

UPGRADE-1 and VALUE-1.

## How it showed

A handler waits for a `byte[]`, calls `EncodedValue.ofBytes(bytes, "application/json").decode`, and ships each parcel of a `Set`.
The SDK is upgraded after the first parcel. Parcel "a" shipped twice and "b" never, and the run completed, in 2 of 2 runs.
In one run, `JacksonCodec.DEFAULT.decode` of a received `EncodedValue` did the same.

```sh
OLD_HOME=../ea95f00 MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/decoded-bytes-change-set-order.py
```

## Control run

If the wait decodes the event (`CONTROL=1`), each parcel ships once.

## Cause

Only an `EncodedValue` that the SDK creates has `hasEarlierRules`, and only its own `decode` reads that.
bug-new-encoded-value-changes-set-order.md names this limit.

## Proposed fix

On a handler's thread, let `JacksonCodec` use the codec version of the last entry that the handler has passed.
