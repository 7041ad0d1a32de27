# The test kit fails for two correct handlers

Found by an independent tester, a model, at 6b4c81d0. Promises: KIT-1 and KIT-6.

Status: fixed

## How it showed

A cluster completes both handlers. In 2 of 2 runs:

- `HistoryReplayer` threw `OutOfMemoryError` for the export of a run that is in `waitForBatch(keys, Integer.MAX_VALUE, options)`, with unchanged code.
- `TestEnvironment` reported "not deterministic" for a scope that only calls `awaitResults` for children that were awaited before.

With `maxEvents` 1000 and without the earlier `awaitResults` (`CONTROL=1`), both passed.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/test-kit-rejects-correct-handlers.py
```

## Cause

`HistoryReplayer.addFullBatch` creates `maxEvents` events, although the engine returns at most 1,000.
`CallTrace.UNRECORDED_CALLS` lacks `awaitResults`, which has no entry once all outcomes are known.

## Fix

The placeholder batch has at most 1,000 events, and `awaitResults` counts as a call that may have no entry.

## Test

`HistoryReplayerTest.openWaitForABatchOfAnySizeReplays` and `TestEnvironmentTest.scopeThatAwaitsKnownResultsIsDeterministic`
failed without the fix.
