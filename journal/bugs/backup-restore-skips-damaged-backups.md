# A restore skipped damaged backups, and one bad response unlisted intact ones

**Found by:** an independent tester, a model, in the verification of the backup location. No release has these bugs.

**How it showed:** With one manifest missing, `restore --at latest` loaded an older backup and succeeded. One web page in answer to one read unlisted a whole chain for good.
After damage, the status stayed healthy for an interval.

**Cause:** The restore chose among the listed backups only. Nothing read an object again once it was recorded as damaged. A failure of the verification was published only by the next attempt.

**Fix:** The listing has `damagedBackups`. A restore selects those too, and reads the chain and the recorded objects before it begins. The coordinator reads each recorded object again after each backup,
and deletes the record if it is intact. It publishes a failed verification at once, and starts the full copy within its longest retry delay.
Confirming damage with an immediate second read was rejected, since a proxy's outage lasts longer than that.

**Test:** `BackupRepositoryTest.backupAfterAMissingManifestIsListedAsDamagedAndNamesIt` and `recordedDamageEndsOnceTheObjectIsIntact`, `ContinuousBackupTest`, `BackupCoordinatorTest`, and the scenario `backed-up-location-faults`.

**Cost:** A bad response still causes one full copy. The CLI of 0.4.0 ignores `damagedBackups`.
