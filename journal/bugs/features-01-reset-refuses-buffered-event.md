# A reset refused the buffered payment for which it reopened the wait

Found by an independent tester, a model, at d1846202.

Status: fixed

**How it showed.** The payment became a dead letter of the key, and the paid order timed out again.

**Cause.** The key delivered its queue to the still closed run, which decided by the names as they were at the failure.

**Fix.** A reset reserves its keys, reopens the run, and then takes the queued events before the handler executes. A
refused reset leaves them buffered. See [reset-and-keys.md](../reset-and-keys.md).

**Test.** `KeyResetTest.bufferedEventReachesANameThatTheResetReopens`, `refusedResetLeavesBufferedEventsAtTheKey`.

**Cost.** One more claim for each key that has queued events.
