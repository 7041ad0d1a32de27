# A 17th label before a limited step corrupted the history

**Found by:** An independent tester, a model, at d1846202.

**How it showed:** At its retry, the parked run executed a step with an unrecorded UUID. Every later replay departed from the history.

**Cause:** [A truncated commit was answered with OK](sdk-09-cached-handler-keeps-dropped-entries.md), and the cached handler was resumed beyond the end of the history.

**Fix:** That of the other bug, and a handler resumes only within the history. The lost value cannot be recovered. The run's failure now names `mailrun reset --position`, which accepts a parked run,
and asks for force before it repeats the step.

**Test:** `CachedHandlerTest`, `ResetVersionTest.historyThatNoCodeMatchesIsDiscardedOnlyWithForce`.

**Cost:** The reset of a parked run needs state machine version 5.
