# Unavailable holders delayed the Kafka records of all keys

**Found by:** an independent tester, a model, at d1846202.

**Symptom:** With 40,000 blocked keys, a healthy key's record took 25 to 30 s.

**Cause:** A send took room in the window of the key's partition while it waited for the holder's.

**Fix:** A send to a key leaves its window once it has stalled, and targets that have timed out have their own windows. The record then took 0.08 s.

**Test:** `ForwarderTest.keysWithUnavailableHoldersDelayAnotherKeyOnlyUntilTheyStall`.

**Cost:** More sends to keys can be in flight during an outage.
