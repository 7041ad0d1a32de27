# A key accepted a duplicate whose original was a dead letter of a holder

Found by an independent tester, a model, at d1846202.

Status: fixed

**How it showed.** After the run retention, the next holder accepted a payment that the closed holder still listed as a
dead letter.

**Cause.** The key forgot a holder, and the reference IDs copied from it, by time alone.

**Fix.** It forgets them only once that run answers `RUN_NOT_FOUND`. It does not track subscribers: their events are
duplicates at the key for the run retention, and at each subscriber for as long as that exists.

**Test.** `KeyRetentionTest.referenceIdLastsWhileItsEventIsADeadLetterOfAHolder` and the two tests after it.

**Cost.** One more question for each expiring holder and each batch of its reference IDs. A key stays as long as a run
that has held it.
