# One waiting record of a deleted Kafka topic stopped all targets of the new topic

**Found by:** an independent tester, a model, at 94d9c21b. Release 0.4.0 does not have it.

**Symptom:** The re-created partition was not read until that record had an outcome.

**Cause:** The order between the two topics was kept by pausing the whole partition.

**Fix:** The new partition is read at once. A target's queue waits only for that target's queue of the deleted partition, and can be evicted meanwhile.

**Test:** `ConnectorTest.aRecordOfADeletedTopicDelaysOnlyItsOwnTargetInTheNewTopic`.

**Cost:** None measured.
