# A duplicate record let a later Kafka record overtake an earlier one

Found by an independent tester, a model, at 2c9687ad0. Promise: KAFKA-1. The cause was new in 0.5.0, and was never released.

**Symptom:** A run had closed `payment`. Its records `scan-1, payment, scan-2, scan-1, scan-3` gave the mailbox `scan-1, scan-3, scan-2`. Keys did the same behind `invalid_argument`.

**Cause:** Each send of a batch named the reference ID before it, and was stored only if the receiver had that. The check is not transitive: a duplicate's ID is present although
the sends before it were refused. [ordered-sends.md](../ordered-sends.md) had rejected the same design for this reason. The SDKs' pipelined sends never used it.

**Fix:** A send lists the distinct event names before it, and a run refuses it if one is closed. The client begins no further request of such a batch behind a closed name.
A duplicate also no longer makes an earlier refusal final while a former owner may send. [kafka.md](../kafka.md#a-batch-that-stops-at-a-refusal-050) has the options.

**Test:** `PredecessorTest`, `SendSequencerTest.aBatchWithPrecedingNamesBeginsNoRequestBehindAClosedName`, and the two tests of duplicates in `ForwarderTest`.
The tester's random traffic with duplicates and closed names, which had reordered 14 of 120 runs, reorders none (55,600 records).

**Cost:** `SendEvent.preceding_names` replaces a field of the unreleased version 5. A batch ends at its 33rd distinct name. Mailboxes that were reordered cannot be repaired.
