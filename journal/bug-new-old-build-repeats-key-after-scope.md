# Two steps share a key if the old build continues an iteration of a rewritten loop

Found by an independent tester, a model, at 1a0c20e6. ea95f00 repeats keys too.

Status: open

## Promise

STEP-2.

## How it showed

A Java loop with over 64 step names is rewritten as `context.loop`. Its body is a charge, a `scope` and a wait. The new build ran
iteration 70 up to the wait, and the old build continued, as in a rolling deploy. The charges of iterations 70 and 71 got the same key,
in 2 of 2 runs. bug-new-alternating-builds-repeat-loop-keys.md had predicted this from reading.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/old-build-repeats-key-after-scope.py
```

## Control run

With 3 step names (`CONTROL=1`) all keys differ.

## Cause

The record of the scope holds the new epoch, but only the counts of the names that the scope used. `StepKeys.restoreState` of the
old build clears its counts and adopts that epoch, so it counts the charge from 0 again.

## Proposed fix

Let the first record of an epoch hold all counts of that epoch.
