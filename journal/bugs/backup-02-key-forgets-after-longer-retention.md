# A key forgot reference IDs after the retention grew

Found by an independent tester, a model, at d1846202, and by a review of that commit, which also found the case of a wrong correction of time.

Status: fixed

**How it showed.** A payment was read by a second holder 33 s into a retention of 30 days, while the first holder still
listed it.

**Cause.** `holder_due_at` and `kept_until` were finished sums of a start and the retention of that moment. No expiry of
a key used the highest log time before a rewind.

**Fix.** A key stores only the starts. `KeySchedule` derives the due times through `LogContext.computeExpiryTime`, which
runs and the archive use too. A holder that 0.4.0 had scheduled to forget is asked instead. What it has already
forgotten cannot be recovered. See [key-reference-expiry.md](../key-reference-expiry.md).

**Test.** `KeyRetentionTest`: `longerRetentionAppliesToAHolderThatWasAlreadyAsked`,
`wrongCorrectionOfTimeShortensNoRetention`, `longerRetentionKeepsAnAcknowledgedDeadLetterOfTheKey`.

**Cost.** Three times in the record of a key.
