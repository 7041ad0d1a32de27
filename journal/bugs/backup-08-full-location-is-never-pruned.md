# A full backup directory was never pruned

**Found by:** an independent tester, a model, at d1846202.

**How it showed:** After `backup-retention` was shortened, nothing was deleted, and backups kept failing.

**Cause:** Pruning followed only a published manifest.

**Fix:** It also follows a failed attempt.

**Test:** The scenario `backed-up-location-faults`.

**Cost:** Three listings and one read after each failure. A hold ages only with backups, so in a full location the operator deletes it.
