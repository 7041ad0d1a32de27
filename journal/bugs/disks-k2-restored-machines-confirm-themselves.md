# Two restored machines served while the third was down

Found by an independent tester, a model, before 0.4.0, which shipped it as an assumption. Listed as K2 at d1846202, and its wider forms as K1, K4 and K5.

## How it showed

Two machines were restored in place with their `state-dir`, while the third was down. They served without 20 acknowledged sends. Volumes that were
restored onto new machines did the same if all voters started, which is what a restore of all volumes in Kubernetes does.

## Cause

A state file confirmed its own disk, although it is restored with its machine. A disk without any evidence counted in a unanimous election.

## Fix

[The design](../restored-disks-by-default.md) has the options.

- A state file confirms a replica only beside a voter that counts. Rebooted voters alone wait for the missing one, for a process that kept running,
  or for `mailrun cluster confirm-disks`.
- A disk whose machine has no state file of its last process counts as lost until something confirms it.
- Each node keeps its mark in the backup location, and reads it at each start.
- Where the kernel reuses mount IDs and the file system shows no new mount, every start counts as one.

`RandomFaultTest` found an older bug on the way (seed 23). A replica that a leader had verified within the timeout kept its `verifiedIndex` after the
whole disk was confirmed. Its next child was then unverified with nothing left to confirm it, and waited for ever beside a rolled-back peer.

## Test

`DiskVerificationTest.twoMachinesThatAreRestoredInPlaceWithTheirStateFilesWaitForTheThird`, `StaleDiskTest.quorumOfRestoredVolumesWaitsForTheOperator`,
`RestoredFounderTest.isolatedFounderWaitsWithoutATraceOfItsPeers`, `BackupMarkTest`, `MountIdsTest` and
`DiskMarkTest.oneCommandEndsTheWaitOfAllNodesAfterAPowerLossOfTheWholeSite`. The second and third have their bodies of 0.3.0 again.

## Cost

Availability, if no client, worker, gateway or node has kept running: an operator is needed after a power loss from which a voter does not return,
and after most volumes have moved to other machines at once. A silent backup location adds 2 s to such a start. Each node writes one small object for each backup.
The protocol has three new fields and one call, which 0.4.0 ignores.
