# The change feed reported holds and releases that changed nothing

Found by an independent tester, a model, at d1846202.

Status: fixed

**How it showed.** A bulk release of 20 runs, of which one was held, wrote 20 changes and counted 20.

**Cause.** Each request stores its token, and any change of the record counted as an operation.

**Fix.** The result has `unchanged` if the hold keeps its value. The feed omits it, and bulk commands count it as
skipped.

**Test.** `ReportedChangesTest.holdAndReleaseAppearOnlyIfTheyChangeTheRun`.

**Cost.** The HTTP outcome of such a request is `unchanged`.
