# An intact state file on a read-only volume was ignored

**Found by:** an independent tester, a model, on the code of 0.5.0. Promises: P1, P2.

**How it showed:** With `state-dir` mounted read-only, a restored disk served without 12 of 12 acknowledged sends.

**Cause:** `StateFile.open` opened each file for writing, and dropped all contents after any failure other than a failed read.

**Fix:** Files are read whether or not the node can write its own. Such a file may be outdated, so it can contradict the disk but not confirm it.

**Test:** `StateDirectoryTest.filesOnAReadOnlyVolumeAreReadButConfirmNothing`.

**Cost:** None.

**A related find:** A node whose state file cannot be read still exited after the documented remedy, which was to move its data directory away. The error and the manual
now also name the deletion of that file. The node does not replace the file by itself.
