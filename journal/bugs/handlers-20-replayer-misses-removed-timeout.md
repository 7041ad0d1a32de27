# `HistoryReplayer` accepted a build that parks the run

Found by an independent tester, a model. Promise: KIT-6.

**How it showed.** The replayer accepted code whose call could not return the timeout of the open wait.

**Cause.** It closed the open wait as cancelled, which every call accepts.

**Fix.** It closes an open wait that has a deadline as timed out. It also replays an open batch wait with a full batch, which a lower `maxEvents` rejects.

**Test.** `HistoryReplayerTest.callThatCannotReturnTheTimeoutOfTheOpenWaitIsReported` and `batchLimitBelowThatOfTheOpenWaitIsReported`, which failed without the fix. The tester's script exits with 0.
