# A reset run executes both branches of a change

**Found by:** The tester of a fix, a model, after 2a8533a3.

**Status:** open.

**How it showed:** A charge had its effect and timed out, and the next build added a `getVersion` call before it. After a reset, another step preceded the charge, because of a new `currentTime()` or the chosen version of another change. The run took the new branch and charged again.

**Cause:** `TentativeVersions.findRejection` compares only the first operation after the marker, and takes a mismatch as proof that the change was unreached.

**Test:** `ResetVersionTest.stepOfAnotherChangeKeepsTheRunOnTheOldBranch`, marked `@ExpectedToFail`.

**Left to try:** Park with `VersionUnknown` instead of trying version 0, or record which changes the builds of the discarded entries had.
