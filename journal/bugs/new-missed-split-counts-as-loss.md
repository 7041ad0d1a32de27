# A node that missed a split and lost power counted as having lost data

Found by a developer, a model, with `RandomFaultTest` seeds 400, 463 and 569 of 1,000. Promise: STORE-1.

Status: fixed.

**How it showed.** One voter of a new partition lost its disk. Another had missed the split and then lost power. The partition waited for `recover`, although the third had every entry. Nothing was lost. Before [the rule for lost voters](replication-03-emptied-majority.md) it resumed by itself.

**Cause.** A node without a record of a group counts as lost, unless its WAL shows that it discarded the parent before the split. The store could make that deletion durable before the WAL had the record, so a power loss left no proof.

**Fix.** A snapshot that changes a replica's slots is declined until the record is synced. Seeds 400 and 569 pass.

A removed replica (seed 463) stops at once, but its keys are deleted only after that sync.

**Cost.** Such a snapshot starts one offer later, and a removed replica keeps its slots for one more sync.

**Test.** `SplitTest.powerLossDuringTheSnapshotAfterAMissedSplitIsNoLossOfData` and `powerLossDuringTheRemovalAfterAMissedSplitIsNoLossOfData`. The second now repeats the removal after the restart, as the control plane does, since the power loss brings the replica back.
