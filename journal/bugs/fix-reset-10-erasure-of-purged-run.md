# The erasure of a purged run left its payloads on the nodes of its keys

Found by an independent tester, a model, after the fixes of resets and keys for 0.5.0.

Status: fixed

**How it showed.** Five erasure timeouts after the 404, a node that had only the partition of the run's key still had a
buffered payload in its files.

**Cause.** The links to keys derive from the run's events, which are gone, so only the run's own partition recorded the
erasure.

**Fix.** That partition stores and reports the next `scrub_number`. The cluster map adopts it, and each partition
records an erasure when its policy has a new number. A time instead of a number would fail after a rewind, and a fan-out
by the client would be lost at a crash.

**Test.** `ErasureTest.eachErasureOfAPurgedRunRequiresAScrubOfAllPartitions`, `ScrubNumberTest`.

**Cost.** The erasure of an absent run, also of a mistyped ID, makes every node rewrite its files, and raises the
revision of the settings.
