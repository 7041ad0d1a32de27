# Timeouts are early after a suspension although a worker keeps running

Found by an independent tester, a model, at 99ee0a30.

Status: fixed

## Promise

P6 and TIME-8: after paused virtual machines no timeout is early. The README excepts only a pause in which no worker keeps running.
In the second case all wall clocks are slow for about 5 s, which the first assumption of docs/time.md can be read to exclude.

## How it showed

Three nodes are suspended together, and one worker runs throughout. Each row is 8 of 8 waits in 2 of 2 runs.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/suspensions-with-running-worker.py CASE
```

| Case | Sequence | Result | `CONTROL=1` |
|---|---|---|---|
| `current-time` | A suspension of 1.8 s, a wait until `currentTime()` plus 15 s, another of 1.8 s. Wall clocks are right | 1.6 s early | A relative timeout: 0.1 s late |
| `wall-clock` | Both clocks stop for 20 s. After 5 s a timeout of 30 s starts, and the wall clocks step to true time | 20 s early | Wall clocks keep running: 0.1 s late |

## Cause

- `currentTime()` returns the lagging time. A deadline that derives from it is absolute, so `Deadlines.applyCatchUp` does not move it.
  From reading: it is early by any lag, also that of a long suspension without a witness.
- `MajorityClock.onWitnessedTime` sees that the worker's bound is 20 s ahead, but only asks the peers again, and reports no possible lag.
  When the wall clocks step, the same bound confirms the step at once, and the wait has no `possible_lag_ms` by which to move.

## Fix

- A witness [ends short lags](new-short-pause-disables-witness.md) too.
- While a worker's bound is ahead of all clocks, the excess is a possible lag, so a later catch-up moves the deadlines.
  A first version counted any bound, and `corrected-clocks` failed: one from before a correction of time kept partitions from
  setting their time back. Each frame now has the time that the bound derives from, which must not be in the future.

## Test

`WitnessTest.witnessEndsAShortLag` and `possibleLagCoversAWitnessWhileAllClocksAreSlow` failed without the fix. Both cases
of the tester's script exit with 0.

## What remains

A worker gives up its bound after [20 minutes](new-late-clock-step-shortens-timeouts.md) of contradiction, so wall clocks that stay slow for longer are a wrong majority.
Without a witness, `currentTime()` lags with cluster time: `WitnessTest.lagEndsWithinFiveSecondsWithoutAWitness`.
