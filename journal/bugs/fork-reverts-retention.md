# A fork reverts a retention that was raised between two copies

Found by an independent tester, a model, from reading. Status: fixed

**How it showed.** In a unit test, the node with the older copy kept its retention when it applied the later map of the original.

**Cause.** `MapForks.translateMap` kept all local settings, in order to keep the timeout hold.

**Fix.** It takes the retention, the quota and the number of changes from the original if that has more changes.

**Test.** `MapHistoryTest.forkAdoptsARetentionThatWasRaisedAfterItsMapWasCopied`.
