# Two steps share a key if the old build continues an iteration of a rewritten loop

Found by an independent tester, a model, at 1a0c20e6. ea95f00 repeats keys too.

Status: fixed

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

## Fix

The first record of an epoch, and each record that replaces it, also holds the epoch's other counts, in `earlier_step_counts`.
Only code that is in another epoch reads them. In `step_counts` they would count as names of the enclosing scopes, which would
move later restarts and so change keys of the second release.

Since [the fix of the related bug](k5-rewritten-loop-changes-keys.md), the new build starts an epoch only if an earlier SDK
recorded the last step.

## Test

`ScopeReplayTest.oldBuildRepeatsNoKeyAfterAScopeOfARewrittenLoop` failed without the fix, with the entries of either SDK.
The script exits with 0.
