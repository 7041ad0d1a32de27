# A reset needed no force after another holder had refused a buffered event

Found by an independent tester, a model, after the fixes of resets and keys for 0.5.0.

Status: fixed

**How it showed.** A payment was buffered for a failed holder. Another run claimed the key with that name closed. The
first run was reset without force, and timed out as unpaid.

**Cause.** A key recorded only a holder that had stored events as a receiver, and ignored dead letters that any run had
refused.

**Fix.** A holder that refuses a queued event is a receiver too. Another tester showed that this missed the refusals under 0.4.0, so the first claim or handover
at version 5 now records the run that refused the last dead letter.

**Test.** `KeyResetTest.bufferedEventThatAnotherHolderHasRefusedNeedsForce`, and `EarlierKeyResetTest.eventThatAnotherHolderRefusedNeedsForce`.

**Cost.** After a refusal under 0.4.0, a later holder that is not the last one needs force too.
