# The send dialog dropped a different event and closed as on success

Found by an independent tester, a model. Promise: CONSOLE-2.

**How it showed.** After a lost reply, another event went out under the kept reference ID.

**Cause.** A duplicate with `conflict` counted as success.

**Fix.** A conflict is an error. The dialog keeps the text and gets a new reference ID. A slow send that completes no longer closes a dialog that was opened since (not tested).

**Cost.** None.

**Test.** `ConsoleTest.anotherEventUnderAUsedReferenceIdStaysInTheDialog`, which failed without the fix. There is no script; the test drives Chromium.
