# A set that a handler decodes from bytes changes its order in the upgrade

Found by an independent tester, a model, at 1a0c20e6. It takes an upgrade from ea95f00.

Status: fixed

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

## Fix

On a handler's thread and outside steps, every `JacksonCodec` and every mapper from `createMapperBuilder` decodes by the rules of the SDK
that first executed the code at that position. A step is not replayed, so it has the current rules, as have the SDK's checks of new values.
bug-new-handler-decoding-switches-rules.md later replaced the position with the generation.

## Test

In `CodecVersionTest`, `bytesThatAHandlerDecodesKeepTheRulesOfTheirEntry`, `mapperThatAHandlerCallsHasTheRulesOfItsGeneration` and
`rulesAreCommittedBeforeAStepThatFollowsADecodingByTheHandler` failed without the fix. The script exits with 0.

## Cost and limits

A handler that decodes a value itself before its first step takes one more commit, so that no earlier SDK repeats that step.
A decoding on another thread, or with a `MappingIterator`, gets the current rules.
