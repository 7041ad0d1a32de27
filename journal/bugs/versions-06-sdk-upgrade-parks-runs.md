# An SDK upgrade without a new call parked runs

**Found by:** An independent tester, a model, after de9bb3d8.

**How it showed:** A worker of 0.4.0 was closed without a task, and the node restarted seconds later. 10 of 10 runs parked with `VersionUnknown`, which the guide said could not happen.

**Cause:** A build stayed active for up to 10 s after its last worker, and a new leader counts a loss for every active build.

**Fix:** When the last connection of a build closes and it has no task, the leader logs it as idle, and the next leader counts no loss. Deactivating it at once was rejected, because
backups name the last builds by that time. A worker of 0.4.0 that is really lost still parks runs, since its calls are unknown. The guide now says so, and names the version to choose.

**Test:** `VersionChoiceTest.leaderChangeIsNoLossForABuildThatHasLeftWithoutATask`.

**Cost:** One build record in the log of each partition when a build leaves, and one when it returns. It needs state machine version 5.
