# After a correction of time, a suspension is added to relative timeouts although a worker kept running

Found by an independent tester, a model, at 7e28daf0.

Status: fixed in 0.4.0 by [explicit corrections](../explicit-time-corrections.md), after which corrected time is no possible lag. The rest of this note describes 0.3.0.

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

## Fix

Entries that record uptimes now include the monotonic clocks of the leader's workers, if it has at most 16. The least time that any of them
measured between two entries is no correction. One worker does not suffice: another may have stopped with the nodes and then opened a wait.

**Test.** `RewindTest.suspensionOrRebootThatAllWorkersMeasuredDoesNotExtendANewTimeout`, `catchUpThatOneWorkerDidNotMeasureDoesNotShortenANewTimeout`
and `WorkerUptimesTest`. In two runs of the script, 13 of 16 timeouts were at most 1.8 s late and three were 10.8 s late, so one run still exited with 1.

**Cost.** About 25 bytes for each worker in those entries, and up to 12 in a worker's frame.

## Failed attempt

A prototype credited time that a worker had measured to later entries. Timeouts were at most 1.3 s late, but in the new case `rewound-stop`, 7 of 8 were
15 s early, because they started between the suspension and the catch-up. The fix passes that case.

## Still open

Only the frames that the leader has read before time catches up count, and a node can catch up from a peer first. A later frame would have to move a
shown deadline backward. Holding a leader's entries until its workers have reported was not tried.
`RewindTest.suspensionOfAllMachinesDoesNotExtendANewTimeout` is expected to fail.
