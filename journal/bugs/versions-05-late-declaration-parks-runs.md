# A build that preceded the upgrade of the nodes parked runs for good

**Found by:** An independent tester, a model, after de9bb3d8.

**How it showed:** The loss of a worker parked 10 of 10 runs with `VersionUnknown`, although they had started after its declaration.

**Cause:** The flag for a late declaration had no time.

**Fix:** The record holds the time, and the declaration covers the runs that became runnable after it.

**Test:** `VersionChoiceTest.lateDeclarationCoversTheRunsThatBecomeRunnableAfterIt`.

**Cost:** None.
