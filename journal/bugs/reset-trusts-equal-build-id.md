# A reset trusts an equal build ID

Found by an independent tester, a model, in c63eb7b5.

**How it showed.** A setting enabled a `getVersion` call after `charge` had failed. The build ID was the same, and a plain reset executed `charge-v2`.

**Cause.** The same build counted as proof that the discarded execution would have made the call.

**Fix.** That rule is deleted, also for the lost task of a parked run. The run replays the call as version 0. See [the rules and their proofs](../declared-changes.md#the-remaining-rules).

**Test.** `ResetVersionTest.callThatASettingEnablesInTheSameBuildKeepsTheOldBranch`, and `resetDoesNotRelyOnAnEqualBuildId` and `resetOfAParkedRunCountsAStepThatALostTaskMayHaveStarted` of `VersionChoiceTest`.

**Cost.** A forced reset that discards a step of the failure path parks at the next change, without any deployment.
