# A drain or repair moves replicas to an unfit node although a fit one has room

Found by reading, by a model.

Status: fixed

## Promise

MEMBER-6: no move goes to an unfit node.

## How it showed

In the planner's model, one of five nodes is drained while another is unfit. The unfit node receives replicas.
It was not run on real processes.

## Cause

`RepairPlanner.findBestMove` ignored fitness. Only balancing and the correction of placement rules checked it.

## Fix

Among destinations that keep the placement rules equally well, a fit one is chosen. If there is none, an unfit node
still receives the replica, because the group would otherwise lack a copy or have two in one zone.

## Test

`PlannerTest.drainAvoidsAnUnfitDestination` failed without the fix.

## Cost

A repair waits for a fit destination that is busy, although an unfit one is idle.
