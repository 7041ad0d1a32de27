# A worker's fast clock moves currentTime() ahead of cluster time without a bound

Found by an independent tester, a model, at 138f7b7.

Status: fixed

## Promise broken

`currentTime()` is cluster time, and no worker's clock makes a timeout early or late (TIME-3). docs/time.md
counts the worker's clock only from the moment at which the task was sent.

## How it showed

The worker's clocks run 8% fast under `faketime`, and the node's are right. `currentTime()` of each new run is further ahead
of true time: 1.2 s after 15 s, and 3.5 s after 45 s. A wait until `currentTime().plusSeconds(1)` then ends after 4.6 s.
The worker reads `System.nanoTime()`, whose rate a time daemon changes while it slews a wall clock that is behind.

## Runs

`journal/reproductions/fast-worker-clock-advances-current-time.py` takes `MAILRUN_HOME`, `BASE_PORT` and `CONTROL=1`.
It needs `faketime`.

| Case | Runs | Outcome |
|---|---|---|
| Rate 1.08 | 2 | 3.5 s ahead after 45 s |
| Rate 1 (control) | 1 | 10 ms behind |
| Rate 1.08, at ea95f00 | 1 | 11 ms behind |

## Cause

`ArrivalClock.Baseline` keeps the least delayed frame for the life of the connection, and takes all that the worker's clock
has gained beyond 0.1% for transit time. Both baselines use the worker's clock, so their minimum does not help. From
reading, the error shrinks by only 3.6 s an hour once the rate is right again. The baseline needs an expiry, or the bound
that the round trip of `acknowledged_nanos` gives.

## Fix

A frame's delay is at most the time since the worker sent the frame that it acknowledges. A larger one moves the
baseline. The remaining error is the gain of the clock since the last prompt acknowledgement, and at most one such round trip.

## Test

`ArrivalClockTest.gainOfAFastClockIsNoTransitTime` failed without the fix. The script exits with 0.
