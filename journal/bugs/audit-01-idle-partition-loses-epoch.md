# An idle Kafka partition lost its leader epoch

**Found by:** an independent tester, a model, at d1846202.

**Symptom:** After a restart and a truncation of the log, two new records were skipped without a notice.

**Cause:** A poll reports a next offset without an epoch for a partition with an empty response, and the connector committed it.

**Fix:** An entry that does not advance the position is ignored.

**Test:** `ConnectorTest.keepsTheEpochOfAnIdlePartitionAndFindsANewPartition`.

**Cost:** None. An offset that 0.4.0 stored without an epoch gets one with the partition's next record.
