# Another workflow's timers let a storm take half of the workers from live runs

Found by an independent tester, a model, at 7e28daf0.

Status: fixed

## Promise

WAIT-10, BRIEF-3: live events overtake a storm. docs/architecture.md gives their tasks the weight 32 against 8.

## How it showed

`reproductions/storm-takes-live-share.py`: a worker executes about 85 tasks a second, 4,000 waits time out, and 52 live runs start each second.
An unrelated workflow with its own worker has 50 polling runs. Live runs got 1,274 of 2,575 tasks, and their queue grew as long as
the load lasted: they took up to 7.8 s and 8.3 s in two runs of 30 s. No fault is needed.

## Control

Without the polling runs, no live run took over 359 ms.

## Cause

Since 073f0358 a flow catches up with the node's virtual time whenever it is served. Unrelated flows advance that time
between two credits by more than any flow's charge, so blocked flows take turns and their weights have no effect.

## Fix

The flows of one worker pool form a `FlowGroup`. Virtual time that passes while the group is neither served nor throttled is added
to all of them, so they keep their distances. Release ea95f00 does not have this bug.

## Test

Without the fix, live runs got 50 of 100 credits instead of 80 in `StarvationTest.blockedFlowsShareCreditsByWeightWhileAnotherFlowIsServed`.
The script exits with 0: no live run took over 575 ms.

## Cost

None is known.
