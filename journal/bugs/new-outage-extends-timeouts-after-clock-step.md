# An outage extends timeouts while a step of the wall clocks is ignored

Found by an independent tester, a model, at d1b54075. It is a regression of 8cfaa4c2.

Status: fixed

## Promise

P7, and TIME-4: a forward step of a majority of wall clocks is ignored for 15 minutes. A relative timeout that starts
then "lasts its duration plus about 50 ms", unless the lag ends or changes during an outage (docs/time.md).

## How it showed

All wall clocks step forward by an hour, and stay there. 60 runs open waits of 35 s. All nodes but one are killed,
and restarted 15 s later. The cluster is healthy again at least 11 s before the waits are due.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/outage-extends-timeouts-after-clock-step.py
```

| Build | Runs with late timeouts | Result |
|---|---|---|
| d1b54075, three nodes | 2 of 2 | 31 of 60 timeouts are late, by up to 17.6 s |
| d1b54075, four nodes | 1 of 3 | 38 of 60, by up to 19.6 s |
| d1b54075 without the step (`CONTROL=1`) | 0 of 2 | |
| d1b54075 with the `CatchUpCounter` before 8cfaa4c2 | 0 of 2 | |
| ea95f00 | 0 of 2 | |

It needs a restarted node to win the election after slow clock round trips; six runs with other parameters did not
show it. The script forces both by pausing the remaining node, with waits of 45 s. It showed the bug in 3 of 3 runs:
49 to 60 timeouts were late, by up to 16.4 s. It passed once each without the step, with the earlier `CatchUpCounter`
and on ea95f00.

## Cause

`CatchUpCounter.recordEntry` counts a restarted leader's whole outage as a catch-up if the gap has changed by over
50 ms in either direction. The gap is `latest + possibleLag - earliest`, so it includes the uncertainty of the
interval, which is large after the slow first round trips of a cold JVM. In a build with logging, the first entries
after an outage raised the gap by up to 102 ms although no clock had moved. A rise of 60 ms counted as a catch-up of
25 s, and one of 17 ms as none. Before 8cfaa4c2, the catch-up was at most the fall of the gap.

## Fix

The gap counts as changed only beyond 50 ms plus twice the width of the entry's interval.

## Test

`CatchUpCounterTest.wideIntervalOfARestartedLeaderIsNoChangeOfTheLag` failed without the fix. The tester's script exits with 0.

## Cost

The [open case](clock-catch-ups.md) of a further suspension that equals the catch-up is wider by as much.
