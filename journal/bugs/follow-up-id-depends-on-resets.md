# After a restore, a follow-up run had other idempotency keys

Found by an independent tester, a model, at d1846202.

Status: fixed

**How it showed.** The source had needed a resume and the restored cluster had not, so a refund ran twice under two
keys.

**Cause.** The follow-up run's ID included the number of all resets and resumes.

**Fix.** Only a reset of a close that forwarded events changes it. Stored runs keep their present ID.

**Test.** `ResetTest.resetAndResumeWithoutAForwardLeaveTheFollowUpRunId`.

**Cost.** None.
