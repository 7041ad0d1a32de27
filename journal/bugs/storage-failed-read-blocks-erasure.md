# One transient read error blocked erasures until a restart

**Found by:** an independent tester, a model, in the fix of storage-02. No release has the bug.

**How it showed:** After one failed read during a scrub, a single node kept erased bytes, and waited for a refill that it could never get.

**Cause:** The cleaner, merges and the archive's scrub skipped a file for good after a failed read, as after a wrong checksum.

**Fix:** `findDamage` and `ScrubService` repeat the read once a second. When it succeeds, the skipped files are taken again and the stop is cancelled. The archive's scrub restarts its scan or its current copy.

**Test:** `scrubEndsOnceAFailedReadSucceeds` in `RecordLogStoreTest` and `ArchiveStoreTest`, and `ScrubServiceTest.readThatSucceedsAgainCancelsTheStop`.

**Cost:** While the scan of a scrub keeps failing, its files do not expire.
