# A key accepts a repeat of a dead letter after an erasure or a reset

Found by an independent tester, a model, at 9164e0ac.

**How it showed.** The next holder of a key accepted a repeat of a forwarded or re-sent dead letter in three cases: the first holder was erased, the target had failed and was reset later, or the target was still forwarding.

**Cause.** The [watch](key-forgets-resent-dead-letter.md) compared reference IDs with their keys, which an erasure replaces. It also took every closed target as final.

**Fix.** The comparison omits the key. A closed target is final only if it has no forward or search left, and cannot be reset. A watch does not delay the purge of a history, so two failed runs do not keep each other.

**Cost.** A run that has re-sent an event stays for the history retention of a failed target.

**Test.** `KeyRetentionTest`: `erasureOfTheHolderKeepsTheReferenceIdOfAForwardedDeadLetter` and `referenceIdLastsWhileAClosedTargetCanStillCreateADeadLetter`.
