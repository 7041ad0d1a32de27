# Large deliveries to a partition without a majority delay those between healthy partitions

Found by an independent tester, a model, at 7b9fdc6, and repeated at 67377057.

Status: fixed

## Promise

CHILD-9: deliveries to a partition without a majority do not delay others (CHANGELOG.md).

## How it showed

Two of five nodes are killed. 300 runs each send 500 kB to a run whose partition has no majority. Then
dead letters of 20 kB are re-sent between healthy partitions, one at a time.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/stuck-deliveries-exhaust-read-budget.py
```

| Stuck sends | Runs | Duration of a healthy re-send |
|---|---|---|
| 300 of 500 kB | 2 of 2 | 3.2 to 12.2 s, against at most 0.14 s before them |
| 300 of one byte (`CONTROL=1`) | 1 of 1 | At most 0.03 s |

A handler's send that was recorded a moment ago took at most 0.05 s beside the same stuck sends, so the
nodes are not short of CPU. Its payload needs no store read. From reading, forwarded events and all
deliveries that outlive a failover are delayed like the re-sends.

## Cause

`OutboxService.sendDelivery` keeps its reservation of the read budget until the destination answers or
the attempt times out. The tokens that limit a destination belong to one source partition, and allow it
up to 8 MiB. The `DELIVERY` share of `ReadBudget` belongs to the whole node, has 16 MiB, and serves its
waiters in order of arrival. A node that leads several partitions therefore fills it with stuck
deliveries, and every delivery that needs a store read queues behind their retries.

## Fix

`DestinationBudget` counts the reserved bytes of each destination across the node. A destination may hold as
many as all together leave unused, and at least one delivery. Sixteen unavailable partitions, each with a
delivery of 1 MiB, could still fill the share.

## Test

`OutboxServiceTest.unavailablePartitionDoesNotExhaustTheReadBudgetOfTheNode` failed without the fix. It has
one source partition, and checks the reserved bytes. The script exits with 0: re-sends took at most 0.04 s.

## Cost

A node has at most half of the share, 8 MiB, of stored payloads in flight to one partition.

**Still open.** Expected to fail: `OutboxServiceTest.manyUnavailablePartitionsLeaveRoomInTheReadBudget`.
