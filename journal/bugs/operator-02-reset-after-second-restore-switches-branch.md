# After a second restore, a reset run took the other branch

**Found by:** An independent tester, a model, while release 0.5.0 was prepared.

**How it showed:** An archived run of a restored cluster was backed up, restored and reset. It ignored the chosen version, and charged under another key.

**Cause:** A backup stores the builds of the earlier restore only in the summary of an archived run, and a reset continues from its history row.

**Fix:** Opening an archived run takes that field from the summary. That also serves existing backups, and a backup need not decode histories.

**Test:** `ArchiveTest.resetAfterASecondRestoreKnowsTheBuildsOfTheFirstBackup`.

**Cost:** None.
