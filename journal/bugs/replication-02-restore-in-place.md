# Three ways of restoring files went undetected

Found by an independent tester, a model. Promise: P1, STORE-4.

**How it showed.** After `rsync -r --inplace`, `rsync -a --exclude=/lock` or a copy of `wal` and `store` alone, the node formed a majority with a lagging peer, and 20 of 20 sends were gone.

**Cause.** Only the identities of `lock` and `format` were checked, and nothing tied the WAL to them.

**Fix.** `lock` is rewritten after each sync of the WAL, before any acknowledgement, with the WAL's end and the file system's time. A WAL that ends earlier was restored without `lock`. A `lock` whose ctime is over 0.1 s from the time in it was overwritten. That second check needs an unchanged mount; after a reboot the node is unverified anyway.

Deadlines in the WAL, compared with the segments' ctimes, were not built: they need a synced write each second, leave a window of 2 s, and can misjudge a power loss.

**Cost.** Two unsynced writes and a few `stat` calls for each WAL batch: 15 µs at the median and 56 µs at p99 in a loop on ext4. A second frame in `lock` and a file `clock`, which earlier releases ignore. A process that is paused between reading the time and writing it, and is killed before it repeats the write, looks restored.

**Test.** `StaleDiskTest.restoredFilesWaitForTheNodeThatHasTheEntries`, and `restored-files` with two more tools. The tester's script exits with 0.
