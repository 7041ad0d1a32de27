# A fork of copies of different ages stores a transfer twice

Found by an independent tester, a model, at d1b54075.

Status: fixed

## Promise

CHILD-1 and FORK-1: a run-to-run send takes effect exactly once, also in a fork of copies of different ages.
docs/operations.md: "Have senders repeat what they sent since the first copy; the repeated delivery is deduplicated."

## How it showed

Four nodes are stopped, copied and restarted one at a time. Before the last copy, a client starts 40 orders, and each
sends one entry to a ledger run. The copies are forked without `--accept-data-loss`, the fork passes its verification,
and the client repeats its requests with the same run IDs and reference IDs.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/fork-repeats-transfers.py
```

| The orders start | Entries in the original | Entries in the fork |
|---|---|---|
| After the third copy (2 of 2 runs) | 40 | 54: 14 orders are booked twice |
| Before the first copy (`CONTROL=1`) | 40 | 40 |

## Cause

A delivery's reference ID is the sender's instance ID and a counter (`Outbox.createSend`). A run that its partition's
newest copy lacks is started again by the client, and gets another instance ID, so the receiver sees a new event.
`ForkVerifier` checks only that no receiver is behind its sender. The [earlier fix](operator-03-fork-loses-transfers.md)
left the other direction unchecked, because it took the repetition for harmless.

From reading, not run: a restarted parent gets `already_exists` for its own child and fails. A sender that is in its copy,
but gets its events in another order, uses one counter value for another message, which is then refused as a conflict.

## Fix

Each delivery has its sender's log position, which the receiver keeps beside those of its own receivers. The existing
verification then covers both directions, and refuses such a fork.

## Test

The scenario `fork-across-transfer` failed with 7 of 24 seeds without the fix. The tester's script now meets the refusal.

The same code had another fault: in a cluster that had been forked before its upgrade, a partition at version 2 recorded the
answer of one at version 3, and then stayed unavailable. `DeliveryDependenciesTest` failed without that fix.

## Cost

About 15 bytes in each delivery. More forks of copies of different ages are refused, including some whose sender would have
repeated the delivery with the same reference ID.
