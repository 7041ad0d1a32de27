# A refused Kafka record followed a later one into the mailbox

**Found by:** an independent tester, a model, at d1846202. K19 and K20 were documented.

**Symptom:** After a restart, a record that was a `run_closed` or `event_closed` dead letter was delivered behind its successor. An expelled instance
could do the same (K19), so a record could be both a dead letter and delivered (K20).

**Cause:** Only the offset told the next owner what not to send, and nothing stopped a former owner.

**Fix:** A refusal that the target could reverse is committed before its dead letter is written, and before the target's next batch. A lease stops
former owners. A refusal covers no other record whose attempt had an unknown outcome. [kafka.md](../kafka.md) has the options.

**Test:** `ConnectorTest.theNextOwnerSkipsADeadLetterBehindABlockedRecord`, `RefusedOffsetsTest`, and in `ForwarderTest` the tests of an expelled
instance, a former owner and a record in doubt.

**Cost:** A new format of the commit's metadata. Sends stop within 10 s while the group's coordinator is unreachable, and refusals wait 15 s after a
crash.

**The case that remained:** A leader went on with a request behind `event_closed`, and could accept an event with another name. If the instance crashed before its commit,
and the mailbox reopened before the next owner's attempt, the refused record followed that event. Each further send of a batch now lists the event names before it; see
[kafka.md](../kafka.md#a-batch-that-stops-at-a-refusal-050). `ForwarderTest.aCrashBeforeTheCommitOfEventClosedKeepsTheOrder` and `PredecessorTest` test it.

An operator who moves an offset back erases the commit's list, so earlier dead letters are sent again. A dead letter can still be written twice.
