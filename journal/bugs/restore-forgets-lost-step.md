# A restore forgets the lost step of a failed run

Found by an independent tester, a model, at 9164e0ac.

**How it showed.** A worker died in the old branch, and the next build failed the run before the call. After a restore, a reset to the end of the history executed the new branch. After `mailrun versions end`, so did the resume of a parked run.

**Cause.** A backup stored the lost builds only in open runs. The end of the restored state deleted the last builds, without which no lost build counted. A failure after the restore deleted the lost builds too.

**Fix.** A run that has failed after a lost task exports and keeps its lost builds, which count after the end of the restored state as well. The first attempt missed that an archived run is opened from the row of its history, which the export does not change.

**Open.** A second backup after `versions end` does not export the first backup's lost builds.

**Test.** `RestoredVersionChoiceTest.lostTaskOutlastsAFailureAndTheEndOfTheRestoredState`.
