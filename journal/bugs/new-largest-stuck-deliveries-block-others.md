# Stuck deliveries of 1 MB still delay those between healthy partitions

Found by an independent tester, a model, at d1b54075. It remains of [an earlier bug](new-stuck-deliveries-exhaust-read-budget.md).

Status: fixed

## Promise

CHILD-9: deliveries to a partition without a majority do not delay others.

## How it showed

It takes only the earlier script with larger payloads. Two of five nodes are killed, which leaves eight partitions
without a majority. The fix, 397727d4, expects to hold for fewer than sixteen.

```sh
SIZE=1000000 COUNT=150 MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/stuck-deliveries-exhaust-read-budget.py
```

| 150 stuck sends | Runs | Duration of a healthy re-send |
|---|---|---|
| 1,000,000 or 1,040,000 bytes | 2 of 2 | 0.7 to 9.1 s; 11 of 12 took over 2 s |
| 500,000 bytes | 1 of 1 | At most 0.07 s |
| One byte | 1 of 1 | At most 0.1 s |

`mailrun_read_reserved_bytes` was 15.0 MB on two nodes with 1,000,000 bytes, and 15.5 MB with 500,000.

## Cause

From reading, `DestinationBudget.hasRoom` is tested before a delivery's bytes are added, so eight destinations with up
to two deliveries each leave under 2 MB of the 16 MiB. `ItemRead.Loader` repeats a read that did not fit with twice the
refused size. That reservation cannot be granted until a stuck attempt times out, and `ReadBudget.Share` serves its
waiters in order, so small reads wait behind it.

## Fix

A delivery releases its reservation of the read budget when it is sent. `DestinationBudget` alone then limits its bytes,
by the same rule as before. Each destination may hold one delivery, so to bound the heap, a delivery keeps its
reservation once all together hold over four times the share.

## Test

`OutboxServiceTest.largestStuckDeliveriesDoNotDelayReads` failed without the fix, with 8, 16 and 30 partitions.
`stuckDeliveriesOccupyABoundedHeap` checks the bound. `unavailablePartitionDoesNotExhaustTheReadBudgetOfTheNode` now
applies its limit to the unanswered bytes too. The script exits with 0: re-sends took at most 0.03 s.

## Cost

Deliveries that were read from the store can occupy five times their share: 80 MiB, and at most a sixteenth of the heap.

## Many unavailable partitions (K64)

Deliveries of 1 MiB to over fifty unavailable partitions still filled the share, because each destination could hold one. Now, once the
deliveries in flight exceed the share, a large one leaves only for a destination that has answered since then. Any other first gets a
`FindReceiver` query, which holds no payload. That costs a healthy destination one round trip and a second read, and only while others are stuck.

`OutboxServiceTest.manyUnavailablePartitionsLeaveRoomInTheReadBudget` was an expected failure, and `largeDeliveryLeavesOnceItsPartitionAnswersBesideManyThatDoNot` is new.
