# After a correction of time, every outage is added to relative timeouts

Found by an independent tester, a model, at 99ee0a30.

Status: fixed in 0.4.0 by [explicit corrections](../explicit-time-corrections.md), after which corrected time is no possible lag. The rest of this note describes 0.3.0.

## Promise

P7: at most 5 s late once a majority is healthy. TIME-9: after a correction, new timeouts last their duration.
docs/time.md mentions the effect, but the README's known issues do not.

## How it showed

The clocks of three nodes are an hour ahead, and are corrected as documented. Eight timeouts of 40 s then start. All nodes are
killed, and are ready again 17 s before the deadlines. The timeouts were 22 s late, in 2 of 2 runs. Without the earlier error
(`CONTROL=1`) they were 0.05 s late.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/outage-after-correction.py
```

## Cause

Until log time reaches its earlier maximum, `CatchUpCounter.recordRewoundEntry` counts every gap of over 1 s between entries as a
catch-up, in case the corrected clocks were the wrong ones. From reading: so it counts each failover, and after an error of a year
it does so for a year. A real catch-up in that time is counted by `recordEntry` too, and so twice.

## Fix

Only the part of an advance that the leader has not measured counts, and a catch-up counts once.

## Test

`RewindTest.outageThatTheNextLeaderMeasuredDoesNotExtendANewTimeout` failed without the fix.

## Restarts and pauses

The leader's own measurement began at its restart. Now each entry in rewound or possibly lagging time has the boot ID and bounds on
the uptime of the leader's machine and of up to four sampled peers. Any machine that two successive entries share measures
the time between them.

`RewindTest.outageBeforeARestartDoesNotExtendANewTimeout`, whose entries now have uptimes, and
`CatchUpCounterTest.storedUptimeSeparatesAnOutageFromTheCatchUpThatEndsIt` failed without it. The tester's script exits with 0,
with timeouts at most 40 ms late. The cost is about 25 bytes for each machine, in those entries only.

## What remains

If all machines reboot, the nodes cannot tell two executions apart. In both, time was set back by an hour, a timeout of 40 s starts at T,
all machines lose power, and they boot with wall clocks at T + 60 s.

1. The clocks are right, and the outage took 60 s. The timeout is due at once.
2. The clocks were slow, the outage took 10 s, and they were set forward by 50 s. It is due in 30 s.

Disks, clocks and messages are equal, so the second decides. `RewindTest.outageBeforeARebootOfAllMachinesDoesNotExtendANewTimeout` is
expected to fail. [Workers' uptimes](new-suspension-extends-timeouts-after-correction.md) now measure a reboot too, if all
reconnect before the first entry. That has an engine test, but no run with real reboots.

With more than five nodes, two leaders can sample no machine in common: `WitnessTest.anyTwoOfManyNodesReportTheUptimeOfACommonMachine` is
expected to fail. Sampling the previous leader was not tried.
