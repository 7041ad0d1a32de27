# With a chain's first manifest missing, a restore loaded another cluster's backup

**Found by:** an independent tester, a model, on the code of 0.5.0. Promise: BACKUP-13.

**How it showed:** `restore --at latest` loaded the last backup of the cluster that had used the location before, and exited with 0.

**Cause:** `ManifestListing.listDamaged` took a chain without its first manifest for partly pruned, so the cluster was in neither list.

**Fix:** Pruning spares the chain of the newest complete backup, so that chain counts as damaged.

**Test:** `BackupRepositoryTest.backupAfterAMissingManifestIsListedAsDamagedAndNamesIt`, without the first manifest.

**Cost:** None.
