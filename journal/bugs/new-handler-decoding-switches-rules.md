# A handler's own decoding changes a set's order within one run

Found by an independent tester, a model, at 87530cf7. It takes an upgrade from ea95f00, and remains from before aaf94c5f.

Status: fixed

## Promise

UPGRADE-1 and STEP-2.

## How it showed

Both workflows decode a set of two parcels from an input of `byte[]`. With a new worker, both ship `a` under two keys and never `b`, in 2 of 2 runs.

- A `loop` has an index as its state, and decodes the input in each iteration.
- The decoding follows the end of two nested scopes, and the worker of ea95f00 is killed in the next step. The new worker repeats that step
  with the same key and the other parcel.

```sh
OLD_HOME=../release-ea95f00 MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/handler-decoding-switches-rules.py
```

## Control run

If both workers are of ea95f00 (`CONTROL=1`), each parcel ships once.

## Cause

`ValueConverter.selectEarlierRulesForHandler` switches at the first position of the new SDK, although the bytes are from an earlier entry.
In the second case, the lost worker had not committed the two scope records. The second one lies after the first position, so the
decoding counts as new although that worker has acted on it.

## Fix

A handler's own decoding keeps the earlier rules throughout a generation that an earlier SDK began.

## Test

`encodedValueKeepsTheRulesOfItsGeneration` and `mapperThatAHandlerCallsHasTheRulesOfItsGeneration` in `CodecVersionTest` failed without
the fix. They replace two tests that expected the switch. The script exits with 0.

## Cost

Until such a run ends or continues as new, its own decodings lack the new checks, also for new events.
