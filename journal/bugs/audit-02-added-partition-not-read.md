# A new Kafka partition was not read for five minutes

**Found by:** an independent tester, a model, at d1846202.

**Symptom:** A record in an added partition arrived after 294 s, with no lag and a healthy connector.

**Cause:** The consumer refreshed its metadata every 300 s.

**Fix:** The consumer's `metadata.max.age.ms` is at most 5 s, whatever the properties say.

**Test:** `ConnectorTest.keepsTheEpochOfAnIdlePartitionAndFindsANewPartition`.

**Cost:** A metadata request and a description of each topic every 5 s.
