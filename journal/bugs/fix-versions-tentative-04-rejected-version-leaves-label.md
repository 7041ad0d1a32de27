# A rejected tentative version leaves its label and drops the status value

**Found by:** The tester of a fix, a model, after 2a8533a3.

**How it showed:** After a reset, a run recorded version 1. It completed with a label that only version 0 sets, and without the status value that it had set before the `getVersion` call.

**Cause:** `TentativeVersions.truncateCommit` keeps all label changes if the first precedes the marker. It always clears the status value, which the next task replays and does not set again.

**Test:** `ResetVersionTest.unreachedChangeLeavesNoLabelOfVersion0AndKeepsTheStatusValue`.

**Fix:** `TentativeVersions` is deleted; [declared-changes.md](../declared-changes.md#resets) has the design and its cost. No commit is truncated any more. A run that parks has committed nothing of version 0 (`unknownVersionLeavesNothingOfVersion0`).
