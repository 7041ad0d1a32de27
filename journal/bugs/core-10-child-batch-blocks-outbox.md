# A stuck batch of children delayed sends between healthy partitions

Found by an independent tester, a model, at ea95f00. Promise: CHILD-9.

Status: fixed

## How it showed

While 4 of 20 partitions had no majority, 12 runs each started 256 children in all partitions. Sends between
two available partitions then took 3 s each.

## Cause

A batch counted toward the destination of its first start, and kept all its tokens until the last answer.

## Fix

Each start is admitted by its own destination, and returns its tokens and bytes with its answer. A later job
sends those that found no room.

## Test

`OutboxServiceTest.batchWithAnUnavailableDestinationDoesNotDelayDeliveriesToItsOtherDestinations` failed
without the fix. The tester's script exits with 0.

## Cost

None. A start that found no room waits for the answers to the rest of its batch.
