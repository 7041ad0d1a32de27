# A key forgets the reference ID of a subscriber's dead letter

Found by an independent tester, a model, after the fixes of resets and keys for 0.5.0.

**How it showed.** After the run retention, a retry reached a new holder, although the event was still a dead letter of
a subscriber. 0.4.0 does the same. So does a dead letter that was re-sent and became a dead letter of its target.

**Cause.** Before it forgets a reference ID, a key asks only the holder that has the event. It has no list of former
subscribers.

**Fix.** A key keeps the reference ID while a subscriber that may have the event exists, as it does for holders. Asking only about dead
letters is not enough, since an unread event of an open subscriber can become one at any later time. For present subscribers, each bucket
has their first event number. A former subscriber gets an item among the expiring reference IDs, and is asked once per retention whether
it exists. The record summarizes their events in two lists of at most 16 ranges (`FormerSubscribers`).

| Rejected option | Drawback |
|---|---|
| List the subscribers in each reference ID | Events times subscribers |
| Ask only the latest former subscriber | Under steady churn one always exists, so no ID ever expires |
| The subscriber reports its dead letters | A new kind of delivery, and a scan of its mailbox |

**Cost.** A key with a long-lived subscriber keeps all IDs that it has sent there, and renews each once per retention. An ID can outlast
its last subscriber by about three retentions. Subscribers that left under 0.4.0 are unknown. A re-sent dead letter is a new event of its
target, with another reference ID, so the key does not follow it there, and [its sender does](key-forgets-resent-dead-letter.md).

**Test.** `KeyRetentionTest`: `referenceIdLastsAsLongAsTheDeadLetterOfASubscriber`, `referenceIdLastsUntilItsSubscriberIsPurged` and
`formerSubscribersKeepOnlyTheReferenceIdsOfTheirOwnEvents`.
