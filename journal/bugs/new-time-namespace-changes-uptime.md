# A time namespace changes a machine's uptime, but not its boot ID

Found by an independent tester, a model, at 7e28daf0.

Status: fixed

## Promise

P6, P7 and docs/time.md: a machine that has not rebooted measures an outage.

## How it showed

Each process of three nodes starts in a new Linux time namespace whose uptime begins near 0, as in some containers.

- `namespace-exit`: the wall clocks step 25 s ahead, timeouts of 50 s start, and all nodes restart outside their namespaces.
  The timeouts fired after 25 s.
- `namespace-outage`: cluster time is set back, timeouts start, and all nodes are down for 12 s. The timeouts were 14 to 17 s late.

Each case failed 2 of 2 runs.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/timeouts-around-corrections.py namespace-exit
```

## Control run

Without namespaces (`CONTROL=1`), both were at most 58 ms late.

## Cause

`CatchUpCounter` subtracts two uptimes with one boot ID. `SystemMonotonicClock` includes the namespace's offset in them.

## Fix

A node subtracts the offset that `/proc/self/timens_offsets` states, so it reports its host's uptime. That costs one read at the start.

## Test

`SystemMonotonicClockTest.uptimeExcludesTheOffsetOfATimeNamespace` failed without the subtraction. Both cases exit with 0.
