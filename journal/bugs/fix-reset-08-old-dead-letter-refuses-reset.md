# A dead letter from before a claim under 0.4.0 refused a reset

Found by an independent tester, a model, after the fixes of resets and keys for 0.5.0.

Status: fixed

**How it showed.** After the upgrade, a reset was refused because of an event that had expired before the run started.
The refusal advised re-sending another order's payment.

**Cause.** Version 4 did not count the dead letters at a claim, so all of them seemed new.

**Fix.** `examined_letter_count` has presence. If it is absent at the handover, and no event that was queued after the
claim has left the queue, the letters precede that claim. Times were not compared, because a letter has no expiry time,
and a run can start long before its claim.

**Test.** `EarlierKeyResetTest`.

**Cost.** If the key has had a later holder, or has refused a reset under 0.4.0, the order is unknown, and the reset
needs force. The refusal now advises re-sending only the letters for this run.
