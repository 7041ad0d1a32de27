# A restart of all nodes repeats steps if most workers have had no task

Found by an independent tester, a model, at 6b4c81d0. It is a regression of a233732c.

Status: fixed

## Promise

STEP-3: node restarts repeat no step.

## How it showed

Seven nodes with TLS and 300 workers share six cores. Six runs are in a long step, and the other workers have had no task yet, as after a deploy.
All nodes are killed and restarted. No worker has a fault.

| Case | Repeated steps of 6 |
|---|---|
| 6b4c81d0, four runs | 4, 3, 4 and 3 |
| 2badb3f0, the parent of a233732c, three runs | 0 |
| Every worker has had a short task (`CONTROL=1`), two runs | 0 |
| Three nodes, with 120 and 300 workers | 0 |

In the first run, the repeats began 2.2 to 2.9 s after a node had opened its ports, while hundreds of connections were opening each second.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 taskset -c 0-5 journal/reproductions/idle-workers-end-reconnect-period.py
```

## Cause

Since [the last fix](new-attaching-workers-delay-timeouts.md), a worker with `has_received_no_task` does not extend the `ReconnectPeriod`.
Its handshake still delays those of the workers with tasks. After 1 s in which only such workers attach, the period ends for good,
and `ReclaimWindow` takes the queued holders for dead.

## Fix

A worker that has had no task extends the period too if another handshake is pending when it attaches.
4b6c6f76 alone had not fixed it: 5 of 6 steps were repeated after that commit.

## Test

`DispatcherTest.holdLastsWhileNewWorkersAttachAheadOfAPendingHandshake` failed without the fix.

## Cost

New workers that queue for handshakes can now cause [the known delay](new-full-restart-repeats-steps.md) of a dead worker's tasks too.
