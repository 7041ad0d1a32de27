# An erasure left a run's events on the nodes of their key

Found by an independent tester, a model, at d1846202.

Status: fixed

**How it showed.** Five erasure timeouts later, a buffered payload was still in the files of a node with a replica of
the key's partition only.

**Cause.** Only the run's partition, and those with its labels in the feed, recorded the erasure.

**Fix.** The erasure adds a link for each slot with a key of its events, and ends once each has answered. Runs that
0.4.0 erased have only hashes of their keys, so those nodes scrub with their next erasure. A dead letter of a key that
was re-sent to the run does not name its key, and is not covered.

**Test.** `KeyRetentionTest.erasureEndsOnlyOnceItHasReachedThePartitionOfTheKey`.

**Cost.** One delivery for each such slot, and a scrub on its nodes.
