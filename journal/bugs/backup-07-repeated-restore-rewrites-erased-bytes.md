# Repeating a finished restore wrote erased bytes to the log

**Found by:** an independent tester, a model, at d1846202.

**How it showed:** After an erasure and its scrub, the same `restore` put the payload into the write-ahead log again.

**Cause:** A finished partition has forgotten its loaded ranges, and ignores rows only when it applies them.

**Fix:** The command loads nothing once any partition has finished, from a file or a location. A node ends the load of a range for the same reason, which covers the command of 0.4.0 with `--at`.
Bytes that 0.4.0 has logged again leave with the next scrub, which an erasure of any other run starts.

**Test:** `BackupRestoreTest.repeatedRestoreChangesNothing`, and the end of `ContinuousBackupTest`.

**Cost:** A repeated `restore --at` prints no count of runs.

The manual also said both that erased data never returns, and that a restore undoes later erasures. A backup is the same whether or not an erasure follows it, so
a new cluster that has only that backup cannot tell. The guarantee now says to which clusters it applies.
