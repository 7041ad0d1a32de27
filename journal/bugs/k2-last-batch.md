# Damage to the last WAL batch after a power loss passed as a torn write

Found by a developer, a model, from reading. Promise: P1.

**How it showed.** It was a documented undetectable fault, as were a restore that skips `lock` and one from a process's last second.

**Cause.** The synced position reaches the disk only with the next batch, and `lock` changed only once a second.

**Fix.** After a power loss the node is [unverified](replication-01-volume-rollback.md), or its witness directory shows the missing batch. [`lock` changes with every batch](replication-02-restore-in-place.md) and holds the WAL's end.

**Cost.** That of the two fixes.

**Test.** `StaleDiskTest.damagedLastBatchAfterAPowerLossWaitsForTheNodeThatHasIt` and `restoredFilesWaitForTheNodeThatHasTheEntries`. The simulator now corrupts files at any time.
