# A run above its quota never started a limited step, or one after a label or status value

Found by an independent tester, a model, at 2c9687ad0.

**How it showed.** Every retry parked at the same position, so the run reached neither its end nor `continueAsNew`.

**Cause.** Such a step follows a commit without entries. That commit parked the run too, which ended the task and cleared the permit request.

**Fix.** From version 5, only a commit with an entry or an end parks a run for its quota or for too many event deadlines.
A run that is stuck continues at its next retry.

**Cost.** None. A commit without entries does not grow the history.

**Test.** `TaskTest.retryAboveTheQuotaPassesTheCommitsBeforeItsStep`.
