# The reset of a parked run ignored a lost step

**Found by:** An independent tester, a model, after de9bb3d8.

**How it showed:** A worker was killed inside the step of a new branch. After a rollback, `reset --position 0` was accepted and executed the old branch too.

**Cause:** Only the markers before the last recorded effect were examined.

**Fix:** Every discarded marker of a parked run counts as begun. The state machine cannot tell whether a task was lost, since the leader logs that late.

**Test:** `ResetVersionTest.lastMarkerOfAParkedRunIsNotDiscardedWithoutAChoice`.

**Cost:** Such a reset needs `--choose-version` or `--force` even if no step has begun.
