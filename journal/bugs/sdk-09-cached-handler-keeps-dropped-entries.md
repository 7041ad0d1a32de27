# A cached handler continued with values that were never recorded

**Found by:** An independent tester, a model, at d1846202.

**How it showed:** A run parked for a 17th label. In a later task on the same worker, a step got a UUID other than the recorded one, in 20 of 20 runs.

**Cause:** The state machine drops a commit from its label changes on, and answered OK. The worker cached the handler, which had passed the dropped entries.

**Fix:** The leader answers `TASK_LOST` when a commit with a droppable part parks its run, so a worker of 0.4.0 discards the handler too. The SDK draws the same conclusion from the OK of a node of 0.4.0.
A flag in the result would have needed state machine version 5, and left the upgrade unprotected. The only other part that is dropped is an announcement above the quota, which gets the same answer.
A prefix refuses a whole commit, and a policy for unread events is ignored only while the mailbox is being drained. A cached handler is also discarded after a forced recovery, which can replace entries.

**Test:** `TruncatedCommitTest`, `CachedHandlerTest`.

**Cost:** One field in a task. A run that parks for its labels or its quota is replayed at its next task.
