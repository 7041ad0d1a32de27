# Compaction removed evicted Kafka records without a notice

**Found by:** a model, by reading. Release 0.4.0 evicted nothing.

**How it showed:** A blocked target's records left the buffer, and compaction removed them. The connector delivered those that remained, and committed past the others.

**Cause:** `RecordReloader` checked for a deleted topic and for deleted offsets, but did not count.

**Fix:** An evicted range has its number of records, and a reload that finds fewer writes `offset_reset` before the offset can pass them. Not evicting from compacted topics was rejected:
the partition would pause, and compaction would remove its unread records instead, which no consumer can notice.

**Test:** `ConnectorTest.reportsEvictedRecordsThatCompactionHasRemoved`, with a real broker.

**Cost:** One more request for each reload. A range that retention has shortened can get a second notice.
