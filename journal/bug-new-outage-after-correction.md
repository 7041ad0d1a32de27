# After a correction of time, every outage is added to relative timeouts

Found by an independent tester, a model, at 99ee0a30.

Status: open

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

## Proposed fix

Subtract the entry's `elapsed_ms`, which covers a failover. For a restart, compare the boot ID and uptime, or a worker's bound.
