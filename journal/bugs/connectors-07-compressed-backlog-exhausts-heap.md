# Large compressed Kafka records exhausted the heap

**Found by:** an independent tester, a model, at d1846202.

**Symptom:** With 128 partitions, 760 MiB were pending in a buffer of 256 MiB, and each start ended in `OutOfMemoryError`.

**Cause:** A partition was paused only after a whole poll, whose size nothing bounded in bytes.

**Fix:** A poll copies at most a quarter of the buffer. A partition admits only what fits in its share and in the total, and reads the rest again. The
same case peaked at 240 MiB.

**Test:** `ConnectorTest.keepsLargeCompressedRecordsOfManyPartitionsWithinItsBuffer`.

**Cost:** A full partition fetches some records again.
