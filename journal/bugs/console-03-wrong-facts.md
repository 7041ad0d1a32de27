# The console stated wrong facts about sends

Found by an independent tester, a model. Promise: SEND-1.

**How it showed.** A refused send was called "not confirmed", and its draft survived a sign-out. A re-send to a mistyped ID started a run without saying so. A page stayed on `running` after the send that completed the run.

**Cause.** The draft was removed only after a success, and the page loaded once.

**Fix.** A refusal removes the draft, unless an earlier attempt is in doubt, and a sign-out clears the tab. The notice names a new run, and names with white space at an end are quoted. The page of an open run watches for its close for 3 s.

**Cost.** None.

**Test.** `ConsoleTest.aRefusedSendIsNotCalledUnconfirmed` and `timelineShowsALatePaymentThatCanBeResent`, which failed without the fix. The sign-out, the quotes and the watch have no test of their own. There is no script; the test drives Chromium.
