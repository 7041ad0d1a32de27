# The commit of many Kafka partitions exceeded the broker's record limit

**Found by:** an independent tester, a model, at 94d9c21b. Release 0.4.0 does not have it.

**Symptom:** After a restart with 400 partitions that each had 3 KB of refusals, every commit failed, so no partition got its lease.

**Cause:** All partitions were in one request, which the coordinator writes as one record batch of at most 1 MiB.

**Fix:** A request has at most 64 partitions, and so at most 256 KiB of metadata. The requests of one round are concurrent.

**Test:** `ConnectorTest.commitsInheritedRefusalsThatExceedOneRecordBatch`.

**Cost:** One request for each 64 changed partitions.
