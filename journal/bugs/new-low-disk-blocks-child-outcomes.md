# On nearly full disks, a wait for a child never ends

Found by an independent tester, a model, at 7b9fdc6.

Status: fixed

## Promise

LIMIT-6: below `min-free-disk` a partition refuses starts and sends, and "waits and completions go on"
(docs/configuration.md, Resources). CHILD-3: a child's outcome passes a closed mailbox and the quota.

## How it showed

A parent waits for a child that sleeps for 15 s. Meanwhile all three nodes restart with a `min-free-disk`
above their free space. With three replicas on three nodes, disks of one size fill together.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/low-disk-blocks-child-outcomes.py
```

| Disks | Runs | Child | Parent |
|---|---|---|---|
| Nearly full | 2 of 2 | Completes | Still `running` 30 s later; completes once there is space |
| With space (`CONTROL=1`) | 1 of 1 | Completes | Completes at once |

Nothing is lost. From reading, the same refusal stops forwarded events, run-to-run sends and child starts,
and `Retention.computeExpiryTime` never purges a closed run whose outbox has a message. So these runs
cannot give their space back until something else has.

## Cause

`RequestHandler.submitCommand` applies the disk check to every command with `hasSend()` or `hasStart()`.
That includes the commands of outboxes, which `OutboxService` then repeats indefinitely.

## Fix

Events from outboxes pass the disk check: they are stored already, and their delivery lets the sender be
purged. The start of a child still waits, like any start, because a new run adds data without bound.
`ClientSessionTest.nearlyFullDiskRefusesNewEventsButNotThoseOfOutboxes` failed without the fix, and the script
exits with 0.
