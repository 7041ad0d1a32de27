# A rollback and a reset did not leave a bad branch

**Found by:** An independent tester, a model, at d1846202.

**How it showed:** The reset kept the version marker, so the run failed again or parked, and a parked run could not be reset.

**Cause:** The default position is the failed step, and the marker has another position in each run.

**Fix:** `--choose-version` finds the marker and sets the new version, also for a parked run. It is not the default, because [a failed attempt may have had its effect](trial-09-reset-executes-both-branches.md). The procedure in the guide has therefore changed.

**Test:** `ResetVersionTest`.

**Cost:** One option of `reset`.
