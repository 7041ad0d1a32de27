# The first upgraded node stayed slow

Found by an independent tester, a model. Promises: STORE-8, MON-1.

**How it showed.** All disks took 30 ms a sync. After one stall, the only upgraded node stayed `slow` and not ready.

**Cause.** Peers of 0.1.0 send no fitness reports, so the node compared its latency with a median of 0.

**Fix.** Without any report, a node is slow only during a stall of 1 s or more.

**Cost.** None.

**Test.** `FitnessTest.nodeWhosePeersReportNothingIsSlowOnlyDuringAStall`. The tester's script exits with 0.
