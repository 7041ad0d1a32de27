# Two steps share an idempotency key during the rollout of a rewritten loop

Found by an independent tester, a model, at 7e28daf0. ea95f00 repeats keys too.

Status: fixed

## Promise

STEP-2.

## How it showed

A Java loop with a `scope` in its body has used over 64 step names, and is rewritten as `context.loop`. The two builds take turns, as in a rolling
deploy. The charges of iterations 70 and 71 got the same key, in 2 of 2 runs, so a payment service would drop the second.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/alternating-builds-repeat-loop-keys.py
```

## Control run

With 3 step names (`CONTROL=1`) all keys differ.

## Cause

Each scope record of the old build sets `StepKeys.epoch` back to 0. The next restart then counts from 0 in epoch 1 again.

## Fix

A restart takes an epoch after the highest one, also if a record has undone that.

## Test

`ScopeReplayTest.alternatingBuildsOfARewrittenLoopRepeatNoKey` failed without the fix. The script exits with 0.

## Cost and limits

It left [a scope in the middle of an iteration](new-old-build-repeats-key-after-scope.md), which is fixed too.
