# A re-created Kafka topic was not read until a restart

**Found by:** an independent tester, a model, at d1846202.

**Symptom:** The connector logged the reset and then read nothing, while `/health` was 200.

**Cause:** Committing the old topic's leader epoch made the consumer discard the new topic's metadata.

**Fix:** No commit is made for another identity, and the admin client reads the committed offsets. A partition whose records are not read for 15 s
fails `/health`, and the consumer is replaced unless the partition was paused.

**Test:** `ConnectorTest.readsARecreatedTopicWhoseLeaderEpochIsLower` and `PartitionStateTest.detectsAStallButNotAWaitForOtherPartitions`.

**Cost:** One more request for offsets, and one for the commits, each second.
