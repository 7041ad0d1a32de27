# A rejected tentative version leaves its label and drops the status value

**Found by:** The tester of a fix, a model, after 2a8533a3.

**Status:** open.

**How it showed:** After a reset, a run recorded version 1. It completed with a label that only version 0 sets, and without the status value that it had set before the `getVersion` call.

**Cause:** `TentativeVersions.truncateCommit` keeps all label changes if the first precedes the marker. It always clears the status value, which the next task replays and does not set again.

**Test:** `ResetVersionTest.rejectedVersionLeavesNoLabelAndKeepsTheStatusValue`, marked `@ExpectedToFail`.

**Left to try:** Park with `VersionUnknown` instead of trying version 0, or record which changes the builds of the discarded entries had.
