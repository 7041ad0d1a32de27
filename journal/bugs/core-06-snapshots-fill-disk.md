# Concurrent snapshots filled the disk

Found by an independent tester, a model. Promise: STORE-9.

**How it showed.** An emptied node with 1 GiB of disk accepted four snapshots of about 300 MiB, and exited when the disk was full.

**Cause.** Each offer was compared with the free space of that moment, and nothing was checked afterwards.

**Fix.** An installation reserves its estimated size until it ends. Since that is an estimate, it is also aborted when under 512 MiB remain.

**Cost.** Rows that are already written count twice, so on a tight disk a snapshot may wait for another to end.

**Test.** `RefillTest.concurrentSnapshotsDoNotCountTheSameFreeSpace` and `installationEndsWhenTheFreeSpaceRunsOut`. The tester's script exits with 0.
