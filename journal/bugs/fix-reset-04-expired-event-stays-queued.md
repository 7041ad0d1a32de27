# An event that had expired behind a buffered one still counted as queued

Found by an independent tester, a model, after the fixes of resets and keys for 0.5.0.

Status: fixed

**How it showed.** Its request stayed `pending`, `queuedCount` included it, and its bytes filled the quota after its
dead letter was acknowledged.

**Cause.** `QueueScan` only marked the event as resolved.

**Fix.** The scan releases the payload and the quota, and clears `queue_end` in the reference. An item without an event
keeps the number, and `QueueCursors.released_count` counts those items.

**Test.** `KeyRetentionTest.eventThatExpiresBehindAnEarlierOneIsNoLongerQueued`.

**Cost.** One more write for each such event.
