# A refill repeated for ever, or stalled while its node showed as fit

**Found by:** the project's own checks (`../check-of-operations-and-fleet.md`).

## A busy slot

**Cause:** A slot that got 64 MiB of changes during its copy, or 8 MiB in one checkpoint, ended the transfer. The next one needed the log for the copy of the whole
partition. If the log could not hold that, the two kinds of transfer alternated.

**Fix:** Such a slot is deferred. The deferred slots are copied last, unthrottled, from one view, which is the snapshot's final state. The log, which keeps at least 1 GiB,
must outlast only that copy. The receiver is unchanged.

Not built: spooling the changes on the receiver needs a new format and its disk space. Refusing sends to the slot makes a healthy majority pay for a follower.

**Test:** `RefillTest.busySlotsAreCopiedLastIfTheLogCannotOutlastTheWholeSnapshot`, `SnapshotChangesTest`.

**Cost:** A slot with 16 to 64 MiB of changes now needs the log during its copy, and is read twice.

**What remains:** A receiver that stores changes more slowly than they occur is never refilled, and could not follow either. The transfer also repeats if the
leader's WAL grows by more than its limit during the copy of the deferred slots alone.

## No space

**Cause:** A voter that declined a snapshot for lack of space was neither installing nor lagging, so it reported itself fit. Its peers could then count on it
when they decided to stop for a refill of their own. Nothing freed the space of `store.corrupt-*`.

**Fix:** It counts as catching up, and logs the cause. `CorruptStoreCleaner` deletes the oldest such directory while the refill lacks space and `RedundancyProbe` passes.

**Test:** `RefillTest.voterWithoutSpaceForItsSnapshotIsNotFit`, `CorruptStoreCleanerTest`. A real node with 400 MiB free beside its corrupt store deleted it after about 10 s, and was refilled.

**Cost:** A corrupt store is no longer kept for ever on a disk that cannot hold two copies.

A tester saw from the code that a corrupt store can be the only copy of what a forced recovery has given up, while all other replicas are intact. Such a cluster now keeps it (`CorruptStoreCleanerTest`). That was not run on real processes.
