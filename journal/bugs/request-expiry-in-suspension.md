# A request did not expire while its node was suspended

Found by a model that read ea95f00 for root causes. It was not shown on real processes.

**Cause.** Expiry used `System.nanoTime`, which stops in a sleep or a paused virtual machine. A request that its client had given up
could then take effect after its successor.

**Fix.** `ExpiryClock` adds every forward step of the wall clock.

**Cost.** A step that was no suspension has the requests in flight repeated once. A suspension that stops both clocks is not seen.

**Test.** `ClientSessionTest.requestExpiresWhileOnlyTheWallClockRuns`.
