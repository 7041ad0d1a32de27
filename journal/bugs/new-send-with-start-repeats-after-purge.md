# One call of `sendWithStart` starts two runs

Found by an independent tester, a model, at dfe7d841.

Status: fixed

## Promise

SEND-8. [The fix for starts](attempt-outlives-run.md) does not cover it. P2 assumes that a sender retries within the
retention, but this retry is the SDK's own.

## How it showed

With a run retention of 5 s and the default request timeout of 15 s, a client received no packet for 10 s. Its one call started
a run, which completed and was purged. The SDK's retry started a second run and returned `Accepted[sequence=1]`.
The step ran twice, with different idempotency keys, in 2 of 2 runs. The retention must be below the request timeout.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/send-with-start-repeats-after-purge.py
```

## Control run

`CONTROL=1` calls `start`. It ends as unknown, and the step runs once.

## Cause

`Call.OfCommand.getDeduplicationMillis` has no case for a send, and the call of `SendSequencer` overrides neither that method
nor `expiresAtDeadline`.

## Fix

A client's send with a start has the validity of a start, in both calls.

## Test

The case `SEND` of `AttemptExpiryTest` failed without the fix. The tester's script exits with 0.
