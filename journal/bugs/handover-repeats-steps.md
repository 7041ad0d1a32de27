# A planned change of leader repeats steps of a worker that connects slowly

Found in [the run on 204 machines](../fleet-0.5.0.md), at ef7a4d81. Promise: `STEP_REPEATS`.

Status: fixed within 4 s; a worker that needs longer to reach the new leader counts as cut off

## How it showed

Three steps ran twice, with one key and one recorded result, in 480,466 checks. Their workers had started 8 s before, were opening connections to 204 nodes, and did not fail.
The repeats came after 0.8, 0.9 and 3.6 s, on the other worker, while leaderships moved because six nodes had been declared dead or had returned.

## Cause

Inferred from those times and the code; the nodes log no changes of leader. A new leader waits 0.6 s for a listed worker that is not attached to it, since that may be dead.
In a large cluster a worker is attached to few nodes, and a cold handshake between two busy processes takes longer.

## Fix

The previous leader tells its successor which holders are still attached to it, and refers them there (`HolderHandover`). The successor waits for those.

| Option | Verdict |
|---|---|
| Always wait longer for a missing worker | Not built. Most missing workers hold nothing, so every change of leader would delay handlers |
| Attach the holders before the transfer | Not built. The holders change with every task |
| Send the runs' IDs, and hold only those for up to 10 s | Not built. A task that the worker had not begun could then be over 5 s late |

It does not help if the previous leader has died, which is the case of K12.

## Test

`DispatcherTest.holdLastsWhileAHolderIsAttachedToThePreviousLeader`.

## Cost

Runs that were runnable at the change wait up to 4 s for a slow holder, in place of 0.6 to 2 s. Two new fields in `DiscoveryMessage`.
