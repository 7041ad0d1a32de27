# A node that missed a split and lost power counted as having lost data

Found by a developer, a model, with `RandomFaultTest` seeds 400, 463 and 569 of 1,000. Promise: STORE-1.

Status: open for the removal of the parent replica; fixed for its snapshot.

**How it showed.** One voter of a new partition lost its disk. Another had missed the split and then lost power. The partition waited for `recover`, although the third had every entry. Nothing was lost. Before [the rule for lost voters](bug-replication-03-emptied-majority.md) it resumed by itself.

**Cause.** A node without a record of a group counts as lost, unless its WAL shows that it discarded the parent before the split. The store could make that deletion durable before the WAL had the record, so a power loss left no proof.

**Fix.** A snapshot that changes a replica's slots is declined until the record is synced. Seeds 400 and 569 pass.

**Open.** The deletion of a removed replica has the same order, and seed 463 still fails. `destroyReplica` would have to wait too, while its callers expect it to act at once. That was not tried.

**Cost.** Such a snapshot starts one offer later.

**Test.** `SplitTest.powerLossDuringTheSnapshotAfterAMissedSplitIsNoLossOfData`. `powerLossDuringTheRemovalAfterAMissedSplitIsNoLossOfData` is expected to fail.
