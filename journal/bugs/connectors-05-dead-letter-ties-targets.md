# A dead letter tied a healthy run to a blocked one

**Found by:** an independent tester, a model, at d1846202. K44 was documented.

**Symptom:** A run with one dead letter got no record while any earlier record was blocked. A blocked target's records could also fill the buffer and
pause the partition (K44).

**Cause:** The run waited for the offset to pass its dead letter, and all waiting records stayed in memory.

**Fix:** The run waits for one commit, which lists the refusal. A full partition evicts the records behind a blocked one, and `RecordReloader` reads
them again.

**Test:** `ForwarderTest.deadLettersAndLaterRecordsWaitForOneCommitButNotForABlockedTarget`, `ForwarderTest.evictionsNeitherSkipNorReorderARecord` and
`ConnectorTest.aBlockedTargetWhoseRecordsExceedTheBufferHoldsUpNoOther`.

**Cost:** Evicted records are read twice. The first records of the blocked targets and the unwritten dead letters must still fit in the buffer, and
the refusals in 4,096 characters. The offset of a record without an outcome stays uncommitted.
