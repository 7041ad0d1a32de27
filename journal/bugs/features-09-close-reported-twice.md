# The change feed reported one close twice

Found by an independent tester, a model, at d1846202.

Status: fixed

**How it showed.** A run with 128 KiB of discarded event names had two `closed` changes.

**Cause.** A run that was too large for the archive was stored a second time before its handle had the first change.

**Fix.** It only updates its schedule and its handle.

**Test.** `ReportedChangesTest.closeOfARunThatIsTooLargeForTheArchiveAppearsOnce`.

**Cost.** None.
