# A reset of a failed run forgets a lost step

Found by an independent tester, a model, in 438ca016.

Status: open

**How it showed.** A worker was killed during `charge`. The next build recorded version 0, and failed the run before that step. After a reset to
position 0 without force, the run recorded version 1 and executed `charge-v2`. Likewise a reset dropped a marker of version 1 whose step was lost,
and the run took version 2.

**Cause.** `ResetPlan` sets `mayHaveLostStep` only for a parked run. For a failed run, `ResetVersions.selectPassed` ends at the last recorded
operation, so the reset neither keeps a later marker nor needs force to discard it.

**Fix.** None was built. The tester proposed that a failing commit stores whether the run may have lost a task.

**Test.** `VersionChoiceTest.resetOfAFailedRunKeepsTheOldBranchOfALostStep` and `resetOfAFailedRunKeepsTheMarkerOfALostStep` are expected to fail.
