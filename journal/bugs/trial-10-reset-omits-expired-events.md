# A reset omitted buffered events that had expired

Found by an independent tester, a model, at d1846202.

Status: fixed

**How it showed.** A reset after `key-buffer-timeout` succeeded, and the paid order timed out.

**Cause.** The key refused an earlier holder only if events had gone to another run.

**Fix.** At each claim the key checks for new dead letters that no run has refused, and treats them as a redirection.
That needs no record of the expiry, so it covers letters of 0.4.0 too. The refusal names the dead letters.

**Test.** `KeyResetTest.expiredBufferedEventNeedsForceOnce`, `eventThatExpiredBeforeTheClaimOrWasRefusedNeedsNoForce`.

**Cost.** For a holder that claimed with 0.4.0, a letter from before that claim could require force needlessly. See
[the later fix](fix-reset-08-old-dead-letter-refuses-reset.md).
