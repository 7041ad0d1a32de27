# A reset forgets the last read of the earlier generation

Found by an independent tester, a model, after the fixes of resets and keys for 0.5.0.

Status: open

**How it showed.** A run read a payment, continued as new, read another event and failed. After a reset to position 0 it
failed again, and the payment was no dead letter. 0.4.0 does the same.

**Cause.** The first read of a generation ends the inherited read and deletes its payloads, and a reset searches only
the present history.

**Attempt.** Only a design: the record would keep the inherited read and its payloads until the generation ends. That
changes the quota, sealing, erasure and the purge of drained events, and was too large for this release.

**Test.** `ResetTest.readOfTheEarlierGenerationIsADeadLetterAfterASecondFailure`, which is expected to fail.
