# An isolated leader repeated steps, with over 64 workers or 16 nodes

Found by an independent tester, a model, at ea95f00. Promise: STEP-3.

Status: fixed

## How it showed

A node lost its peers but not its workers. About a tenth of its running steps started again elsewhere.

## Cause

The old leader answered pings until it stepped down after 1.3 s. Workers that were not attached to its
successor came after the 0.6 s for which that waits.

## Fix

A leader that no quorum has answered for 0.4 s stops dispatching, refuses reclaims, and sends
`KIND_LEADER_ISOLATED` for each task. The worker keeps the assignment, and attaches to the other replicas
before an election can end.

The tester proposed a longer reclaim window. It was not built: [a fixed 2
s](../task-lifecycle.md#steps-across-leader-changes) broke P7 in 2% of the seeds, because the holds of successive
leaders add up.

## Test

`DispatcherTest.isolatedLeaderNotifiesHoldersAndDispatchesNothing`. 28 of 45 seeds of the new
`step-connectivity` scenario, which has this fault and two others, fail without the fixes. 200 of 200 pass
with them. The tester's script exits with 0.

## Cost

One more kind of notice. Workers of earlier releases ignore it, and keep the bug until they are upgraded.
