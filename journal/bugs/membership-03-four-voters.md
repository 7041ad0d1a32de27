# Raising the replication factor beside a dead node leaves groups with four voters

Found by an independent tester, a model, at d1846202 (membership/03). Promise: MEMBER-13.

Status: fixed

## How it showed

Five nodes in three regions, one of them down, and `cluster placement --replication-factor 5`. Seven of ten groups got a fourth voter, and no longer survived the loss of a region.

## Cause

Three places added one member when two were not available: the planner, the planner's change of a move whose destination had died, and the leader's promotion of learners.

## Fix

`Topology.canGrowByOne` states the rule once. A group of three starts to grow only with two destinations, drops both if it loses one without a replacement, and promotes neither alone. Groups that already have four voters get their fifth as before.

## Test

`RegionPlacementTest.factorIsRaisedBesideADeadNodeWithoutFourVoters` and `growthByTwoIsCancelledIfOneDestinationDies`. One row of `ReconfigurationTest` expected the single promotion, and now expects none.

## Cost

A group keeps three copies, not four, while only one further node is available.
