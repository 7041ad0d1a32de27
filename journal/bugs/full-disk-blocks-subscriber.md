# Below `min-free-disk`, a run that subscribed to a key with a buffered event stopped

Found by an independent tester, a model, at feafd355d. A regression of 7afc219c0.

Status: fixed

**How it showed.** `subscribe` did not return, so the run neither timed out nor took its cancellation.

**Cause.** All deliveries to subscribers waited for disk space, including those for which `subscribe` waits.

**Fix.** A subscriber whose position is before the start of its subscription is served like a holder. Only the first subscriber gets buffered events, so that is one copy.

**Cost.** `releaseKey` of a subscriber with queued events still waits for space. Any number of subscribers can release together, and their copies would fill the disk again.

**Test.** `KeyServiceTest.newMemberGetsItsBufferedEventsWithoutDiskSpace`.
