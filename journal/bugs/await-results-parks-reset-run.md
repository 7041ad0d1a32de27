# A reset to before `awaitResults` parks the run at a later change

Found by an independent tester, a model, at 9164e0ac.

**How it showed.** A run had awaited children that closed at different times, and recorded a version. After a forced reset to its first wait, it parked with `VersionUnknown` on unchanged code.

**Cause.** `awaitResults` records a wait for each set of remaining children. After the reset all outcomes are present, so the later waits stay among the unrepeated entries.

**Open.** No fix was built. Omitting such waits would give a marker's version to an earlier iteration that has no other entry. `mailrun resume --choose-version` with the marker's version continues the run.

**Test.** `ResetVersionTest.resetToBeforeAwaitResultsKeepsTheVersion`, which is expected to fail.
