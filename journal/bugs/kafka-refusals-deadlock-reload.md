# Refusals without room in the commit stopped a Kafka partition permanently

**Found by:** an independent tester, a model, at 94d9c21b. Release 0.4.0 does not have it.

**Symptom:** With more records for missing or closed runs than the buffer holds, the connector stopped after a few thousand dead letters, also after a restart.

**Cause:** A cycle of three waits. Refusals behind an eviction marker waited for the offset to pass it. They could not be evicted, and filled the buffer.
A full buffer allowed no reload, so the marker stayed. A marker also stayed at its target's last reloaded record, however far the scan had gone.

**Fix:** The reload that the committed offset waits for is always served. A refusal without room behind a marker is withdrawn and evicted, unless a later record
of its target may be stored, and is sent again when the offset reaches a marker. A marker moves to the end of each scan. Refusals behind the first marker leave an eighth
of the commit free, because otherwise those before it would get one commit each. I first kept half free at all times, which halved the dead letters behind a waiting target.
Then I kept it free only once reloads had begun. An independent tester, a model, filled the commit before that, and got 43 dead letters a second.

Always serving that reload, without the eviction, was not built: each reload would add refusals without a bound. Undoing the eviction would let one blocked target stop all others again.

**Test:** `ForwarderTest.refusalsWithoutRoomInTheCommitLeaveAFullBufferAndGetOneOutcome`, `RefusedOffsetsTest.refusalsBehindEvictedRecordsLeaveRoomForThoseBeforeThem`.

**Cost:** A withdrawn record is read and sent again. A reload above the buffer's limit can leave one more record, or one batch with `event_closed`, in memory for each blocked target.
