# A rolled-back volume and a lagging peer formed a majority

Found by an independent tester, a model. Promise: P1.

Status: fixed. From 0.4.0, [outside evidence](../rebooted-disks.md) decides both pairs under "What no rule can fix". The rest describes 0.2.0 and 0.3.0.

**How it showed.** Nodes 1 and 2 acknowledged sends while node 3 was down. Node 2 returned on a snapshot
of its volume, with node 3. All 20 sends were gone.

**Cause.** A disk counted as current unless a peer contradicted it.

**Fix.** `lock` records the boot ID and the unique mount ID. A restored volume needs a new mount, so after
any new mount the replicas are *unverified*, and count only through a leader or with all voters. Two
things end that wait: `--witness-dir`, where the WAL's end is synced before each acknowledgement, and
`mailrun confirm-disk`. A confirmation holds the ctime of `lock`, since the first version was renewed by
the restore of a backup that contained it. The simulator no longer reserves a witness for rollbacks and corruptions.

The first version of the fix missed a btrfs snapshot that replaces its subvolume, which keeps the mount ID,
the device, the inodes and the ctimes, and a kernel before 6.8, whose next mount gets the same ID. The ID now
includes the subvolume, and the inode of the file system's directory in sysfs (`MountIdsTest`). No old kernel
was run; a newer one reused the plain mount ID of an ext4 image and changed that inode.

**Rules that were considered and not built.**

| Rule | Why not |
|---|---|
| Trust a peer that saw the node until its last write | The snapshot may be of the stopped node, which ran again later |
| Trust a peer that has run without interruption | The same history, with that peer cut off instead of killed |
| A witness node that the disk names in advance | Every start must ask it, also a restart on the same mount: otherwise that start is the unseen later run. Then half of the cases in which two processes are killed and one returns would wait |
| A witness directory by default | No path is known to be outside a VM image, and one inside it would vouch for the rollback |

**What no rule can fix.** Without outside state, these pairs give every running node the same disks and messages:

1. Nodes 2 and 1 lose power and 2 returns, beside 3; or 2 is stopped, copied, runs with 1 while 3 is away,
   and is restored. P7 demands service in the first and P1 forbids it in the second. The node waits.
2. All nodes lose power; or nodes 1 and 2 are restored to one moment after 3 had stopped. Waiting would
   need an operator after every power loss, so the group resumes.

`StaleDiskTest` had an expected failure for each. Both pass now.

**Cost.** Without a witness directory, a rebooted node completes no majority while another replica is down,
and a power loss of all nodes waits for all replicas. A new container is a new mount, except on ext4 or
XFS that stays mounted, where the inode in sysfs replaces the mount ID. With a witness directory, each commit
has a second sync: 0.3 ms at the median and 4.8 ms at p99 in a loop on a busy virtual machine. A process restart on the same mount costs nothing. The
first start after an upgrade trusts the disk, since earlier releases record no mount.

**Test.** `StaleDiskTest`, and the simulator's `restored-volume`. The tester's script exits with 0 for both
snapshots. Tests that expect a bare majority to resume after a power loss now give their nodes witness
directories, or confirm the disks.

**Rollbacks that keep the mount.** `zfs rollback` leaves no trace in the files, but `statfs` names the file system. Every start on ZFS,
on NFS, or on btrfs without subvolume IDs now counts as a new mount. There, a process restart costs what a reboot does. None of the
three was run: `MountIdsTest` checks the decision, and the call on procfs. `StaleDiskTest.rollbackOnTheSameMount…` failed before.

**A restored memory image** keeps its incarnation ID, so no peer's mark was compared. A mark beyond the log of the running incarnation
now makes the node lost. `StaleDiskTest.laterMarkOfTheSameIncarnation…` failed before.

**Undecidable.** If no peer within reach has a later mark, a restored image has the memory, disk and messages of a machine that
was paused, which must count at once. The evidence also ends when the log grows past the mark. That is now an assumption,
and `RecoveryTest.rolledBackReplicaElectsALaggingOneOnlyWithoutEvidence` shows both outcomes. A client's later mark counts like a peer's.
