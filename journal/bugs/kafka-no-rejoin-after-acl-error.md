# The Kafka connector never rejoined after an authorization error

**Found by:** an independent tester, a model, at d1846202.

**Symptom:** With `group.protocol=consumer`, a right that was missing for 15 s stopped it for good.

**Cause:** The consumer throws once and then returns empty polls.

**Fix:** A consumer that has failed and has no partition is replaced. So is one that fails while its polled records are being admitted.

**Test:** `ConnectorTest.rejoinsItsGroupAfterAnAuthorizationError`.

**Cost:** None.
