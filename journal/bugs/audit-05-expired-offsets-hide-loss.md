# Expired offsets hid deleted Kafka records

**Found by:** an independent tester, a model, at d1846202.

**Symptom:** After a stop longer than both retentions, records were skipped without a notice.

**Cause:** A missing offset was taken for a new group.

**Fix:** Without an offset, a partition that does not start at 0 gets `offset_reset`.

**Test:** `PartitionStateTest.reportsDeletedRecordsIfTheGroupHasNoOffset`.

**Cost:** A new group on an old topic gets that notice too, unless its offsets are set first. Kafka keeps nothing that tells the two apart.
