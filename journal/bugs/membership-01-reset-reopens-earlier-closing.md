# A reset reopened a mailbox or a name that 0.3.0 had closed before the position

Found by an independent tester, a model, at d1846202.

Status: fixed

**How it showed.** A payment was accepted, never read, and left as a dead letter.

**Cause.** Versions before 4 recorded no prior states, and an absent one means "was open".

**Fix.** `MissingPriorStates` derives them from the kept entries. If an earlier generation or the read limit hides the
answer, the reset needs force and says why.

**Test.** `EarlierFailureResetTest.mailboxThatAKeptEntryHasClosedStaysClosed` and the three tests after it; the scenario
`format-sweep`.

**Cost.** Such a reset reads up to 4,096 more entries.
