# A reset gave version 0 of a change that the run had never reached

**Found by:** An independent tester, a model, after de9bb3d8.

**How it showed:** A run failed before a `getVersion` call that every build had. After a reset it skipped the guarded step and completed.

**Cause:** The run stored only the number of discarded outcomes, although its path after the reset can differ.

**Fix:** Version 0 is [tentative](../declared-changes.md#resets). If it leads to none of the discarded operations, the state machine drops the marker, and the next task selects the version as for any run.

**Test:** `ResetVersionTest.changeThatTheDiscardedAttemptsNeverReachedHasItsLatestVersion` and `changeAfterARemovedStepHasItsLatestVersion`, and the scenario `version-choices`.

**Cost:** One more task for each such change, and four bytes per discarded operation name. A worker of 0.4.0 does not name its next step, so the run parks there.
