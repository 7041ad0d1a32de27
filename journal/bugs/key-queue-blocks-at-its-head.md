# A queued event outlived its timeout behind a buffered one

Found by an independent tester, a model, at d1846202.

Status: fixed

**How it showed.** After `key-buffer-timeout` was lowered to 3 s, a holder got an event 12 s after it was buffered.

**Cause.** Only the first event of the queue was examined. The same delayed the dead letter of an event whose
subscribers had closed. A rewind also extended the timeouts of earlier events.

**Fix.** `QueueScan` keeps a cursor for each point at which expiries start lower, and one for unbuffered events.
Applying the present timeout to all events would have needed no cursor, but the manual promises that a change applies to
later events.

**Test.** `ClaimTest.eventWithALowerTimeoutExpiresBehindAnEarlierOne` and the two tests after it; the scenario
`key-expiry`.

**Cost.** At first such a dead letter counted twice in the quota, and in `queuedCount`. See
[the later fix](fix-reset-04-expired-event-stays-queued.md).
