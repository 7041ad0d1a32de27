# A reset of a failed run forgets a lost step

Found by an independent tester, a model, in 438ca016.

**How it showed.** A worker was killed during `charge`. The next build recorded version 0, and failed the run before that step. After a reset to
position 0 without force, the run recorded version 1 and executed `charge-v2`. Likewise a reset dropped a marker of version 1 whose step was lost,
and the run took version 2.

**Cause.** Only a parked run counted as one that may have lost a step. For a failed run, the reset stopped at the last recorded
operation, so it neither kept a later marker nor needed force to discard it.

**Fix.** A reset now keeps every discarded marker, and needs force or a chosen version to discard one above 0. For a run that fails before its call, the
leader marks the failing commit if the run may have lost a task at that position. The run then keeps `runnable_since`, and its reset follows the rule of a parked run.
Deciding that at the reset would count the workers that stop while the fix is deployed.

**Test.** `resetOfAFailedRunKeepsTheOldBranchOfALostStep`, `resetOfAFailedRunKeepsTheMarkerOfALostStep`, `resetOfARunThatFailedBeforeTheCallKeepsTheOldBranchOfALostStep`,
`resetToThePositionOfALostStepGivesVersion0` and `resetIgnoresALossAfterTheFailure` of `VersionChoiceTest`, and the scenario `version-choices`.

**Cost.** One field of a commit, from state machine version 5. A run that failed before the upgrade has no such record.
