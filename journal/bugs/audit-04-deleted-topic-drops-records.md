# Deleting a Kafka topic dropped the records that had been read

**Found by:** an independent tester, a model, at d1846202.

**Symptom:** A record that waited for its run got no outcome, and there was no notice.

**Cause:** The deletion revokes the partition, and a revocation left the records to a next owner.

**Fix:** A revocation checks the topic's identity. `DeletedPartitions` writes the notice at once, and completes the records without commits. A missing
topic fails `/health`.

**Test:** `ConnectorTest.completesTheRecordsOfADeletedTopic`.

**Cost:** One request for each revocation. Records that are pending when that instance stops are lost with their topic; the notice has their count.
