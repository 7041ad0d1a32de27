# A reset forgets the last read of the earlier generation

Found by an independent tester, a model, after the fixes of resets and keys for 0.5.0.

**How it showed.** A run read a payment, continued as new, read another event and failed. After a reset to position 0 it
failed again, and the payment was no dead letter. 0.4.0 does the same.

**Cause.** The first read of a generation ends the inherited read and deletes its payloads, and a reset searches only
the present history.

**Fix.** The record keeps that read, with the position of the entry that ended it, until the generation ends. A reset to that
position or an earlier one makes it the last read again. A first attempt had rejected this design as too large. It needs no change of
the quota or of erasures, because the payloads are already unsealed and outside the quota when the generation begins.

**Cost.** Those payloads are deleted at the next continue-as-new, and no longer at the next read. Until then the record has a few
bytes more, and the names of the read's steps. A read that 0.4.0 has already ended has lost its payloads, and is not restored.

**Test.** `ResetTest.readOfTheEarlierGenerationIsADeadLetterAfterASecondFailure` and `readOfTheEarlierGenerationKeepsItsPayload`.
