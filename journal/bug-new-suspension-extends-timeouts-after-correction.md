# After a correction of time, a suspension is added to relative timeouts although a worker kept running

Found by an independent tester, a model, at 7e28daf0.

Status: open

## Promise

P7 and TIME-9. With three nodes, the README excepts only a reboot of all machines, or a pause that no worker outlasts.

## How it showed

Cluster time is set back by an hour. Eight timeouts of 30 s start, and all three nodes are suspended for 15 s, with stopped monotonic
clocks. The worker keeps running. The timeouts fired after 45 s, in 2 of 2 runs. One run did the same 25 s after a correction of 20 s.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/timeouts-around-corrections.py rewound-suspension
```

## Control run

If the restart does not set time back (`CONTROL=1`), they were at most 57 ms late.

## Cause

The worker ends the lag at once, but no uptime spans the suspension. `CatchUpCounter` therefore takes the step for a forward
correction, and moves the deadline of each wait that opened while a lag was possible.

## Proposed fix

Record in each entry how far witnesses have stepped the clock, and exclude that for waits that opened before the suspension.
