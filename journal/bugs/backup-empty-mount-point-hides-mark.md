# An empty mount point counted as a backup location without marks

**Found by:** a model, by reading the fix of [the failed read](fix-disks-04-failed-mark-read.md).

**How it showed:** In the simulator, all machines were restored and started before the backup directory was mounted. They served, and replaced the marks that contradicted them.

**Cause:** `BackupMarks` took a missing mark for a final answer.

**Fix:** A missing mark is read again each second while the disk awaits its verification. After that it is read before each write, until a read finds the mark of an earlier process.
A file that shows a mounted location was rejected: locations of earlier releases and new ones lack it, and a node does not wait for a failing location either.

**Test:** `BackupMarkTest.locationThatIsMountedLateStopsTheRestoredMachines`.

**Cost:** A process that has found no mark reads one more object for each backup. As with a failing location, machines that verify each other before the mount serve until the next backup.
