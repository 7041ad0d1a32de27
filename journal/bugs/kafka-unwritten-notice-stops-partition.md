# An unwritten `offset_reset` kept a Kafka partition from sending

**Found by:** an independent tester, a model, at 94d9c21b. Release 0.4.0 does not have it.

**Symptom:** While the dead-letter topic refused the notice of a new group, no record of that partition was delivered.

**Cause:** No commit was made while a notice was pending, and only a commit acquires the lease or makes a refusal final.

**Fix:** Each commit has the message of the unwritten notices, and the next owner writes it. Repeating the former offset instead was not built:
a new group has none, and that of a re-created topic cannot carry the new topic's refusals.

**Test:** `ConnectorTest.anUnwrittenResetNoticeStopsNoSendAndPassesToTheNextOwner`.

**Cost:** 64 characters of each commit. The message is truncated if refusals fill the rest. A next owner of release 0.4.0, or an operator's offset, drops an unwritten notice; the log and the metric still have it.
