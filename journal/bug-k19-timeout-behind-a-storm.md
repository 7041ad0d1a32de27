# A timeout waited behind another workflow's storm

Found by a model that read the scheduler. Promise: WAIT-10.

Status: open for waits of version 1, otherwise fixed

## How it showed

The outcome of a timeout reached its handler only at the pace of a storm if the storm was of its own workflow,
of one other workflow in 256, or if both waits had opened under state machine version 1.

## Cause

A leader serves groups of timeouts in turn, and the group was one byte of a hash of the workflow. Version 1
stores no group.

## Fix

From version 3 the group has 31 bits, and also depends on the magnitude of the wait's duration. [Batches of
children](bug-core-10-child-batch-blocks-outbox.md) count toward each destination.

Waits that opened under version 1 still share one group until their run's next change. A group for them needs
a command for each such run, which was not built.

## Test

`StormTest.stormDoesNotDelayAWorkflowWithASimilarHash` failed with groups of one byte.
`stormOfVersion1DoesNotDelayTimeoutsOfAnotherWorkflow` is expected to fail.

## Cost

A wait with a deadline stores six more bytes.
