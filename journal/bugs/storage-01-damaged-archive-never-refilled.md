# A node that had ever given up a replica was never refilled after archive damage

Found by an independent tester, a model, at d1846202.

## How it showed

A fourth node joined, so a replica left node 0. Bytes of node 0's archive were then damaged. `mailrun_archive_damaged` became 1, but the node never
stopped to be refilled. The next disk replacement read the damaged block, and the partitions of the two nodes lost their majority.

## Cause

`FitnessMonitor.canGroupsSpareNode` required two other fit voters in every member of the group table. That table also keeps destroyed members, across
restarts, and those have no voters. So does a learner that is removed before its snapshot arrives, which is never destroyed.

## Fix

The check skips a member that has no keys, and that no leader or candidate has addressed for an election timeout (`Group.isUnused`). The tester's
proposal, to skip the members with a `removedVersion`, would have missed the learner. A member that awaits a snapshot gets heartbeats, and still counts.

## Test

`MembershipTest.destroyedReplicaDoesNotKeepItsNodeFromBeingSpared` and `learnerThatWasRemovedBeforeItsSnapshotDoesNotKeepItsNodeFromBeingSpared`.

## Cost

None. A node of 0.4.0 in this state finds the damage again after its upgrade, and is then refilled.
