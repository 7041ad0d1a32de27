# Many event deadlines, or the builds of many workflows, blocked the node loop

Found by an independent tester, a model, at 2c9687ad0. Promises: WAIT-8, WAIT-16, P7.

Status: fixed

## How it showed

One handler that called `closeEventAt` for 20,000 names made other timeouts 24 s late. Stopping the old workers of 4,000 workflows delayed other sends by 4.3 s.

## Cause

Each marker rewrote all deadlines of its run, and their limit was checked only after a whole commit, and never after a partial one.
Each deactivation of a build copied the records of all workflows, to find the oldest inactive one.

## Fix

From state machine version 5, a commit ends with the marker that exceeds the limit, and the run parks there, as it does for labels. A faster insertion alone would have left the record unbounded.
The ledger keeps a list of its inactive builds, and evicts the same ones as before.

## Test

`EventDeadlineTest.commitEndsWithTheDeadlineThatExceedsTheLimit` and `BuildLedgerTest.deactivationVisitsOnlyInactiveBuildsAndEvictsTheLastWorkflowsOfATie`.
In one run each on a shared machine, other sends then had a p99 of 15 ms and 156 ms.

## Cost

A handler that passes 256 pending names now parks even if the same commit would have ended its run. Each retry of the parked run records one more name.
