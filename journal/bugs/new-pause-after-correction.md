# After a correction of time, a paused majority extends timeouts

Found by an independent tester, a model, at 8edfeafe.

Status: fixed

## Promise

P7 and TIME-9. The README and docs/time.md except only an outage that ends with a restart.

## How it showed

Cluster time was set back by an hour, and eight timeouts of 30 s started. Two of three nodes got SIGSTOP for 15 s, and their clocks
kept running. In two runs, 1 and 5 of the timeouts fired after 45 s, although all nodes had been healthy for 15 s at the deadline.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/suspensions-with-running-worker.py corrected
```

## Control run

`CONTROL=1` restarts the nodes without setting time back. No timeout is over 42 ms late.

## Cause

From reading: `BatchTimer` measures from when a replica logged the last entry. A paused follower logs an entry from its socket
buffer only when it resumes. If it then leads, `elapsed_ms` omits the pause, and `CatchUpCounter.recordRewoundEntry` counts it as a
forward correction. [The earlier fix](new-outage-after-correction.md) assumes that the entry arrived at once.

## Fix

Entries carry [the uptimes of machines](new-outage-after-correction.md#restarts-and-pauses), which do not depend on when an entry
arrives. That page has the tests, the cost, and a limit for more than five nodes.

## Test

The tester's script exits with 0, with timeouts at most 79 ms late.
