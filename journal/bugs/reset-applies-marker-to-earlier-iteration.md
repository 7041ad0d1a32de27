# A reset applies a marker to an earlier iteration

Found by an independent tester, a model, in c63eb7b5.

**How it showed.** A loop had executed `charge` without a marker, and then version 1 and `charge-v2`. After a forced reset, both iterations executed `charge-v2`, the second with a new idempotency key.

**Cause.** The run kept the version of a discarded marker without its position.

**Fix.** `PrecedingEntries`, now `UnrepeatedEntries`, keeps what preceded the marker. A call that comes before the run has repeated that parks it. See [the rules and their proofs](../declared-changes.md#the-remaining-rules).

**Test.** `ResetVersionTest.markerOfALaterIterationDoesNotApplyToAnEarlierOne` and the three tests that follow it.

**Cost.** Up to 256 hashes in the record of such a run, and two protocol fields. The run of this report cannot be continued without a repeated effect, and its message says so.
