# After a correction of time, every outage is added to relative timeouts

Found by an independent tester, a model, at 99ee0a30.

Status: partly fixed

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

## What remains

The time until the next leader's process started still counts, so the tester's script still fails. A restart is also how
slow clocks are corrected, and the entries are equal in both cases. Late is then safer than early. Without a reboot, a stored
uptime could measure that time; this was not tried. `RewindTest.outageBeforeARestartDoesNotExtendANewTimeout` is expected to fail.
