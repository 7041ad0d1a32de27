# A restored send did not find a receiver that had started before it

Found by a model that read the code, at 8bf1b795. It was shown in the engine only.

Status: fixed. In 0.4.0, [binding sends to instances](../deliveries-by-instance.md) replaces this fix

## Promise

CHILD-1 and CHILD-2.

## How it showed

A send is pending from before a correction of time until a backup. Its receiver started before it, in a partition that needed no rewind.
The backup is restored into a cluster that was formed before that start. The send got `run_not_found`.

## Cause

The record keeps `delivery_rewind_ms`, so the send names the new cluster's epoch as one that it precedes. `Rewinds.isStartedInEpoch` compared
the receiver's start in the old cluster with the start of that epoch.

## Fix

Each entry during a restore moves the start of the partition's epoch past its own time, so no restored run counts as started in it.

Clearing `delivery_rewind_ms` would be wrong. The send's stamp is still ahead, so it would reach a run that starts after the restore.

## Test

`DeliveryFenceTest.restoredSendFromBeforeARewindFindsOnlyARestoredReceiver` has both receivers. The restored one was refused without the fix.

## Cost

Such a send now reaches a run that started between the correction and the backup, as it already did in a cluster that was formed after the backup.
That is the open case of [a second epoch before the delivery](core-09-send-pending-at-rewind.md).
