# A request to a key stayed pending for ever

Found by an independent tester, a model, at d1846202. The case of subscribers was a known issue.

Status: fixed

**How it showed.** A repeated request was `pending` after its holder was erased, and always if the key had subscribers
or the event had become its dead letter.

**Cause.** `GetReplyHandler` compared the reference ID with the stored one, in which an erasure hashes the key. And a
key could not say that no holder would get an event.

**Fix.** The query looks the reference ID up, which knows both forms. A key sets `has_no_holder`, which is the state
`none`. A buffered request to subscribers is `pending` until it leaves the queue, because a later holder could still get
it.

**Test.** `KeyRetentionTest.replyOfAnErasedHolderIsExpired`, `requestThatNoHolderCanGetHasNoReply`.

**Cost.** One field in an answer. A Java client of 0.4.0 still reports `PENDING` for subscribers.
