# A parked run goes on killing the workers of two builds

Found by an independent tester, a model, at 7e28daf0.

Status: fixed

## Promise

HANDLER-8, and docs/concepts.md: a run that is parked with `WorkerCrash` returns to its workers' build only on `resume`.

## How it showed

`reproductions/parked-run-kills-two-builds.py`: two builds are attached, as in a canary, and one run halts the JVM under both.
After the parking it killed 2 workers in 40 s, and in a second run 4 in 55 s.

## Control

With one build ID it kills none.

## Cause

The recorded failure names only the last build. The crash under the second build replaces it, and admits the first again.

## Fix

From version 3, the record lists the builds whose workers the run has killed, until it makes progress or is resumed.

## Test

`DispatcherTest.parkedRunReturnsToNoneOfTheBuildsThatItKilled` failed without the fix. The tester's script exits with 0.
