# A description shows a deadline from before a correction of time

Found by an independent tester, a model, from reading. Status: fixed

**How it showed.** In a unit test, `describe` and the listing kept the old deadline after a rewind or a catch-up of one hour.

**Cause.** A record is adjusted at its next command. Only backups and the overdue listing adjusted what they read.

**Fix.** Descriptions and listings adjust a copy.

**Test.** `TimeAdjustmentTest.descriptionAndListingShowTheCorrectedDeadline`.
