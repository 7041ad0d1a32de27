# Restarted nodes follow a backward step although they have reached a running node

Found by an independent tester, a model, at 5edcf149. It is a regression of 636db9f8.

Status: fixed

## Promise

P7, TIME-4 and TIME-7. A step of most wall clocks is ignored for 15 minutes, unless those nodes "restart and reach no running node within 1 s" (docs/time.md).

## How it showed

All three wall clocks step back by 60 s. Two nodes restart while the third keeps running, and both are paused for 0.85 s, starting 0.1 s after they are live.
Cluster time then goes back by 60 s on all nodes, and an open deadline in 20 s fires after 80 s. That happened in 3 of 3 runs, and 3 of their 5 restarts.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/restarted-nodes-ignore-running-node.py
```

## Control run

Without the pause (`CONTROL=1`), 0 of 8 restarts set time back. With the pause, a build from before 636db9f8 did so in 0 of 16.

## Cause

From reading: for `ADOPTION_DELAY_NANOS`, `MajorityClock.onReply` discards the running node's replies and records nothing of them. If no further reply is read
between 0.5 s and 1 s, `countVotes` sees only unsynchronized samples and uses the wall clocks. A pause below 1 s does not reset `resumeTime`.

## Fix

A node that has ignored a reply waits 1 s longer before it uses wall clocks, which covers every pause that it cannot detect.
The delay also applies to the time of the request. Otherwise a reply that had waited out the pause set time back by its length.

## Test

`WitnessTest.restartedNodesThatPauseFollowTheRunningNodeThatTheyReached` failed without the fix.

## Cost

If the ignored peer then stops, cluster time starts 1 s later.
