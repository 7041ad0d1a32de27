# An erasure misses the key of a re-sent dead letter

Found by a model that read the code, after the fixes of erasures for 0.5.0. A test confirmed it.

**How it showed.** The erasure of a run that had got a key's dead letter asked no other partition to scrub its disks.

**Cause.** An erasure finds keys in the reference IDs of the events, and that of a re-sent event names none.

**Fix.** Such an event makes all partitions scrub, like the erasure of a purged run. That also covers events that 0.4.0 has re-sent.

**Cost.** Every node rewrites its files, once for all erasures within `erasure-timeout`, even if the dead letter was that of a run.

**Test.** `ErasureTest.erasureOfAResentEventRequiresAScrubOfAllPartitions`.
