# Repeating a finished restore reset the settings

Found by an independent tester, a model, on ea95f00.

**Symptom.** Repeating a finished restore changed settings of 7d, 1d and 10MiB back to 30d, 3d and 1GiB.

**Cause.** The command raised the settings to the backup's in every run.

**Fix.** From state machine version 3, a partition's answer says that it had finished. The command then leaves the settings, which it raises before any partition finishes.

**Cost.** None.

**Test.** `BackupRestoreTest.repeatedRestoreKeepsSettingsThatWereLoweredSince`. The tester's script: exit status 0.
