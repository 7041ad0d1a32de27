# An HTML page from the S3 endpoint stopped a majority of the nodes

**Found by:** an independent tester, a model, at d1846202.

**How it showed:** Each coordinator in turn exited with status 70.

**Cause:** The XML parser throws unchecked exceptions and overflows its stack. Work off the loop caught only `IOException`, and anything else halts a node.

**Fix:** `S3Store` reports any failure of the parser as an `IOException`. Any exception now only fails the attempt in `BackupEnvironment`, in the reads of a `BackupSession`,
in the search for obsolete rows of the journal, and in `ScrubService`. `BlockingTasks` and the loads of runs still stop a node, which cannot serve without them.

**Test:** `S3StoreTest`, `ScrubServiceTest`, and the scenario `backed-up-location-faults`.

**Cost:** None.
