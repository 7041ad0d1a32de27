# A delayed attempt of a release ends a later hold

Found by an independent tester, a model, at 962c03a8.

Status: fixed

## Promise

WAIT-11: no wait times out under a hold (docs/operations.md, Holding timeouts). A request that got 200 takes
effect once.

## How it showed

A proxy delays a gateway's connection for 1.4 s. The gateway repeats a run's `release` on a new connection
and answers 200. Eight `hold` requests for the run follow, each with 200. Then the first attempt arrives.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/delayed-release-ends-hold.py
```

| Holds after the release | Runs | `timeoutsHeld` at the end |
|---|---|---|
| 8 | 2 of 2 | False, although the last request was a confirmed hold |
| 7 (`HOLD_COUNT=7`), 1 (`CONTROL=1`) | 1 each | True |

The eight requests must fall within the timeout of the release: 5 s over HTTP, 15 s in the SDK. That needs a
program, such as a consumer that holds a run for each event that it finds delayed. The script checks the
flag, and does not wait for a timeout.

## Cause

The answer `OK` settles a lost attempt, which can still arrive until its deadline. `TimeoutHolds.setHold`
recognizes it by its token, but keeps only the last eight tokens. A hold of a run that is already held
uses one too.

## Fix

From version 3, a run keeps each token for 10 minutes, 40 times the default timeout of the SDK. An attempt
expires with its request. While a run has 2,048 tokens, it refuses further changes as `OVERLOADED`.

## Test

`TimeoutHoldTest.delayedReleaseEndsNoLaterHoldAndFurtherHoldsWaitForItsExpiry` failed without the fix. The
tester's script exits with 0.

## Cost

A token takes 14 bytes of the run's record, until a later hold or release finds it expired.

For a timeout above 10 minutes, see [bug-attempt-outlives-run.md](attempt-outlives-run.md).
