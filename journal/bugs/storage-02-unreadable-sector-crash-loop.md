# An unreadable sector stopped a node at once, and after every start

**Found by:** an independent tester, a model, at d1846202.

**How it showed:** The background verification stopped a node while a peer was down, and again after each of four starts.

**Cause:** Only a wrong checksum counted as damage. Merges, scrubs and the cleaning of the record log stopped a node at once even for that.

**Fix:** A read that fails twice is a `CorruptionException`, and so is a failed read of RocksDB. Recovery classifies an unreadable log as corrupt. Merges, scrubs, the cleaner and backups
skip damaged files, and report them to `ScrubService`, which waits for redundancy.

Treating every failed read like a wrong checksum was rejected: an outage of shared storage would make all nodes give up their stores. So the node records which read failed,
and its next start replaces the store only if that read fails again.

That was not enough, and `storage-failed-reads-discard-data.md` replaces these rules for failed reads.

**Test:** `FileSystemDiskTest`, `StoreDirectoryTest`, and the tests of damage in `ArchiveStoreTest` and `RecordLogStoreTest`.
No test fails a read of RocksDB.

**Open:** Damage that a compaction of RocksDB finds still stops the node at once, since RocksDB then refuses writes.
