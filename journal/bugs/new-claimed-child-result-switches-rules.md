# The result of a child that a loop has awaited changes its set order in an upgrade

Found by an independent tester, a model, at 54498766. It takes an upgrade from ea95f00, and remains from before 67923282.

Status: fixed

## Promise

UPGRADE-1, and docs/values.md: "A value replays by the decoding rules of the SDK that recorded it".

## How it showed

A child returns a set of three parcels. Each iteration of a `loop` calls `awaitResult()` and ships the parcel at its index.
A worker of ea95f00 stops gracefully in the first iteration, and a new one goes on. The run ships `a`, `b` and `a` under three keys, and never `c`, in 2 of 2 runs.

```sh
OLD_HOME=../release-ea95f00 MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/claimed-child-result-switches-rules.py
```

## Control run

If both workers are of ea95f00 (`CONTROL=1`), or both are new (`CONTROL=2`), each parcel ships once.

## Cause

`RunMessenger.Child.claimOutcome` calls `createChildSource`, which takes the codec version from the cursor's position. If the outcome comes from a
scope record, that position is the later call's, and not that of the wait which read the outcome.

## Fix

A claim keeps the codec version that it first got. An outcome in a record of an earlier SDK has that SDK's version,
and a later record that copies it stores the version.

## Test

`CodecVersionTest.childResultInALoopRecordKeepsTheRulesOfItsWait` failed without the fix for the earlier record.

## Cost

State machine version 3 has the new field `ClaimedOutcome.codec_version`, of 2 bytes for each such outcome.
