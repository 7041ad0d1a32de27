# A key forgets the reference ID of a subscriber's dead letter

Found by an independent tester, a model, after the fixes of resets and keys for 0.5.0.

Status: open

**How it showed.** After the run retention, a retry reached a new holder, although the event was still a dead letter of
a subscriber. 0.4.0 does the same. So does a dead letter that was re-sent and became a dead letter of its target.

**Cause.** Before it forgets a reference ID, a key asks only the holder that has the event. It has no list of former
subscribers.

**Attempt.** Only a design: the key would keep former subscribers until each is purged, and ask them. That needs new
items and deliveries, and was too large for this release.

**Test.** `KeyRetentionTest.referenceIdLastsAsLongAsTheDeadLetterOfASubscriber`, which is expected to fail.
