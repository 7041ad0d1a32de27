# Stuck deliveries of 1 MB still delay those between healthy partitions

Found by an independent tester, a model, at d1b54075. It remains of [an earlier bug](bug-new-stuck-deliveries-exhaust-read-budget.md).

Status: open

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

## Proposed fix

Keep room for the largest reservation free of unanswered deliveries, or hold no payload for a destination whose route
has no leader. The latter would also cover sixteen or more unavailable partitions.
