# Transient read errors made nodes discard intact logs and stores

**Found by:** an independent tester, a model, in the fix of storage-02. No release has the bug.

**How it showed:** Two failed reads at a start made three nodes delete their logs, and with them acknowledged sends. A read outage that outlasted a restart made a majority move their stores aside.

**Cause:** The fix made a failed read a `CorruptionException`, whose handlers discard the file. It took a second failure for proof of damage, but no number of failures is.

**Fix:** A failed read is a `FailedReadException`, which is an I/O error as in 0.4.0, and ends a start. Only `ScrubService` turns it into a refill, after all other replicas have been fit.
A read that stopped the node for a request is repeated at the next start. If it fails again, the node keeps its store and hands the read to `ScrubService`.
Waiting longer before the second read was rejected, since an outage can outlast any delay.

**Test:** `WriteAheadLogTest.failedReadEndsRecoveryAndDiscardsNothing`, `StoreDirectoryTest.unreadableStoreIsKeptUnlessOtherReplicasWereFit`, `FileSystemDiskTest`.

**Cost:** As in 0.4.0, an operator must replace the directory if a bad sector is in data that every start reads, or that requests need before `ScrubService` has finished waiting.
