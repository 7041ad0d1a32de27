# Damage in the backup location went unnoticed

**Found by:** The project, as a known issue of 0.4.0. The missing manifests are a lead of an independent tester, a model, at d1846202.

**How it showed:** After the loss of one object, every later backup was listed and healthy, and none could be restored, for up to 1,440 backups.

**Cause:** Nothing read an object before a restore. The listing looked only at the oldest manifest, and not for gaps.

**Fix:** `ChainVerifier` and `ManifestListing` ([design](../backup-verification.md)).

**Test:** The scenario `backed-up-location-faults`, and `BackupRepositoryTest.backupThatNeedsAMissingManifestOrADamagedBackupIsNotListed`.

**Cost:** Up to 32 manifests, 32 listings and 32 chunks are read after each backup. Damage causes a full copy. A new kind of object, which 0.4.0 ignores.

**Open:** In a large cluster, the contents of chunks are only sampled. A source still prunes under a restore whose nodes cannot write to the location: the source sees the same
objects as without that restore.
