# Scans of a refilled archive exhausted the heap at every start

Found by an independent tester, a model, at d1846202. Promise: LIMIT-7.

Status: fixed

**How it showed.** A node that had received 1,100 files of runs of 1.6 MB exited when its scrub began, and after each restart.

**Cause.** A scan has a cursor on each file, each cursor held a whole block, and all due merges positioned their cursors at once.

**Fix.** Only a block's last value can be large. A `FileCursor` drops it if the block exceeds the cursor's part of 4 MiB, and reads it again
when it is needed. That covers scrubs, merges, listings and backups. A merge positions its cursors when it first copies.

**Test.** `LargeRowScanTest` scans and merges 150 MB of blocks with a heap of 48 MB.

**Cost.** A scan of many files reads large rows twice.
