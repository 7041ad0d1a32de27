# A failed read from RocksDB's cache counted as a missing run

Status: fixed. Found by a developer, a model, in [a reading of the store](../store-review.md). Promises: P2, SEND-7.

**How it showed.** Only in a unit test, with a key whose read fails although its block is cached. No node was seen to do it.

**Cause.** `getIfCached` asked `keyMayExist`, which returns false after any error. A stored run could then be reported as not found, or be started again.

**Fix.** A read that is limited to the cache confirms each negative answer. After an error the caller reads the disk, which reports it.

**Cost.** A second lookup in the filters for each key that RocksDB does not have; not measured.

**Test.** `RocksStateStoreTest.failedReadFromTheCacheIsNoMissingKey`.
