# A backup counted keys as runs

**Found by:** A check of the operations before 0.4.0, which saw 1,466 `Runs` for 1,361.

**Cause:** Both kinds of backup counted records, and a key has one.

**Fix:** `RunRowReader.countRuns`, for both. A file of 0.4.0 keeps the count in its manifest.

**Test:** `BackupFileTest.completeFileYieldsItsChunksAndIsPrivate`.

**Cost:** Each record is decoded once more, off the node loop.
