# The correction of slow clocks shortens timeouts that started in rewound time

Found by an independent tester, a model, at 7e28daf0.

Status: fixed. Since 0.4.0, nodes that restart with slow clocks wait; see [explicit corrections](../explicit-time-corrections.md). The rest of this note describes 0.3.0.

## Promise

P6, and docs/time.md: until the highest time is reached again, "a forward correction does not shorten relative timeouts".

## How it showed

Three nodes restart with wall clocks that are an hour slow. 15 s later, eight timeouts of 50 s start. The clocks are corrected, and
all nodes restart. The timeouts fired after 20 to 29 s, in 2 of 2 runs.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/timeouts-around-corrections.py slow-clocks
```

## Control run

With the same restarts and right clocks (`CONTROL=1`), they were at most 49 ms late.

## Cause

`Deadlines.computeDeadline` lets a deadline move by at most the distance to the highest log time. Slow clocks are further behind:
true time has advanced since that entry. So a timeout is early by the time from the partition's last entry before the rewind to the
start of the wait, which can be hours. `RewindTest` opens its waits at the instant of the rewind.

## Fix

From version 3, such a deadline moves by the whole jump. The cost: a later outage that no machine measures, while a lag is possible,
also extends it in full.

## Test

`RewindTest.correctionOfSlowClocksDoesNotShortenATimeoutThatStartsLongAfterTheRewind` failed without the fix. The script exits with 0.
