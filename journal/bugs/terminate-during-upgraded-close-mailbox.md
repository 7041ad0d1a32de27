# A termination during a `closeMailbox` that spans the upgrade bypasses the policy for unread events

Found by a developer, a model, by reading. Promise: DEAD-1, CHILD-7.

Status: fixed

**How it showed.** Version 1 or 2 records the first pages of a `closeMailbox`, and the run is terminated at version 3 before the last
page. The events of those pages became dead letters, despite `discardUnread` and `forwardUnreadTo`. This was shown on the state machine alone.

**Cause.** The policy needs the number of drained events that it does not discard. [Version 3 counts them](new-terminate-during-close-mailbox.md)
only if it records the first page.

**Fix.** The backward search of `Version1Reads` counts them, now also for pages of version 2. If it takes several commands, the closed
run applies its policy when the search ends.

**Cost.** Until then, the pages that the search has not reached show as `read`, and `describe` names no follow-up run.

**Test.** `Version1RunTest.terminationDuringACloseMailboxAcrossTheUpgradeAppliesTheUnreadEventPolicy` failed in all cases without the fix.
