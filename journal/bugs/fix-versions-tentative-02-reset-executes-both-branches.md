# A reset run executes both branches of a change

**Found by:** The tester of a fix, a model, after 2a8533a3.

**How it showed:** A charge had its effect and timed out, and the next build added a `getVersion` call before it. After a reset, another step preceded the charge, because of a new `currentTime()` or the chosen version of another change. The run took the new branch and charged again.

**Cause:** `TentativeVersions.findRejection` compares only the first operation after the marker, and takes a mismatch as proof that the change was unreached.

**Test:** `ResetVersionTest.stepOfAnotherChangeKeepsTheRunOnTheOldBranch`.

**Fix:** `TentativeVersions` is deleted; [declared-changes.md](../declared-changes.md#resets) has the design and its cost. The run parks with `VersionUnknown`, and `resume --choose-version` continues it. It also does if a new step precedes the call (`newStepBeforeTheCallDoesNotEndTheOldBranch`), which the count of outcomes had missed.
