# Review of the archive, continuous backups and changed tests

A model that wrote none of the code compared the tests of f2280ec5 with those of c68b0337, and read the new storage for lost data
and wrong answers. It ran two unit test classes, and no cluster or simulation.

## Changed tests

| Test | As strict? | Reason |
|---|---|---|
| `FaultSchedule.switchQuorum` | No | A volume is no longer restored at an answer to an HTTP sender. By default that history is within the assumption that c68b0337 already stated. With witness directories, in a quarter of the seeds, it is not, and it was dropped there too |
| `DispatcherTest.runsInQueuesOfDifferentLengths…`, now in `WorkerShareTest` | No | A minimum of 15% of the even share replaces 50%. The old case was expected to fail, and the known issue remains listed |
| `PostponementTest` | Yes | The same seeds and audit. Each seed must now also become idle |
| `Version1RunTest` | Yes | Five exact comparisons now expect the codec mark |
| `DeliveryFenceTest`, `SealingTest`, `RetentionServiceTest` | Yes | The same assertions on runs that stay mutable. Archived runs have their own cases |
| `ItemPrefetchTest` | Yes | The same assertions. Its workloads changed so that they still need reference keys and spilled entries |
| `CompatibilityTest`, `ClassShapeTest`, `PartitionReaderTest`, `onlyCommitsOfAFastHandlerAreExpedited` | Yes, for a changed promise | Exact results, or the same bounds relative to a smaller share |
| `RunUpgradeTest`, `ObsoleteCursorTest` | One assertion fewer each | Partitions of version 3 are now swept, and no release issues the deleted cursor there |
| `OpenLoopDetectorTest`, `CommitLatencyMonitorTest`, and cases of `DispatcherTest`, `LingerPolicyTest`, `TimerServiceTest`, `AdmissionControlTest` and `RecordLogStoreTest` | Deleted with their mechanisms | The command limit and the answer to a sender still have tests |

## Finds

All concern `BackupRepository.pruneBackups` at f2280ec5. The first two each failed a unit test.

| History | Result |
|---|---|
| Most wall clocks jump ahead by more than `backup-retention`, and the next backup renews the oldest base | No earlier backup can be restored any more. A cluster with correct clocks refuses the new one, whose window is in its future |
| One backup has a window in the future, and `correct-time` follows | That manifest pins all later ones, so nothing is pruned until its date. 40 of 40 backups remained with a retention of 10 intervals |
| A backup passes the retention while its source runs and another cluster restores it | The restore ends with a missing object, and its cluster must be formed again |

## Suspicions that were wrong

| Suspicion | Why it is safe |
|---|---|
| After a time correction, a row replaces one with a later time, which then reappears | Row times are at least the highest log time that was reached |
| An import revives expired or deleted rows | The export sends its horizons first, imported files precede all others, and merges keep tombstones |
| A merge revives slots that were deleted and imported meanwhile | Its result inherits the deleted slots |
| An increment misses a key that was created and deleted within another leader's checkpoint | `WriteBuffer` and `RunHandle` write the deletion anyway |
| A restore revives runs that expired after their base | `BackupExporter` applies the newest horizons |
| An archived run lacks an item, such as a backlog batch | 120 random runs, 74 of them with a backlog at their end, answered like mutable copies: when archived, after a late delivery, and after the history retention. None left a key |

Not read: the archive's file format and filters, `ArchiveCopies`, `NodeExport`, `BackupSession`, and most of the S3 client.
