# A timeout waited behind another workflow's storm

Found by a model that read the scheduler. Promise: WAIT-10.

Status: fixed

## How it showed

The outcome of a timeout reached its handler only at the pace of a storm if the storm was of its own workflow,
of one other workflow in 256, or if both waits had opened under state machine version 1.

## Cause

A leader serves groups of timeouts in turn, and the group was one byte of a hash of the workflow. Version 1
stores no group.

## Fix

From version 3 the group has 31 bits, and also depends on the magnitude of the wait's duration. [Batches of
children](core-10-child-batch-blocks-outbox.md) count toward each destination.

For an entry of version 1, the leader computes the group from the run's record, which its scan reads shortly before the
deadline. The sweep after the upgrade stores the groups, which ends those reads.

## Test

`StormTest.stormDoesNotDelayAWorkflowWithASimilarHash` failed with groups of one byte.
`stormOfVersion1DoesNotDelayTimeoutsOfAnotherWorkflow` and `sweepStoresTheGroupsOfWaitsFromVersion1` failed without
the groups for version 1.

## Cost

A wait with a deadline stores six more bytes.

The sweep takes one paced command for each run of 0.1.0 that has a timer. A storm before it has passed costs one more read for each wait.
