# An emptied node was never refilled under load

Found by an independent tester, a model. Promises: STORE-4, STORE-1.

Status: fixed

**How it showed.** With 1,000 MiB a partition and 32 MiB/s of sends, the node discarded each finished snapshot for a new one.

**Cause.** The WAL kept at most 1 GiB for a follower. It grew by more during a transfer, so the entries after the snapshot were gone.

**Fix.** `Refills` tracks each follower from the start of its transfer until it has caught up. For those entries the WAL may also take half of the spare disk space. Moves and repairs use the same transfer.

**Cost.** A leader's WAL can exceed 1 GiB, and a restart then reads more of it. On a disk too small for the traffic of one transfer, the snapshot still repeats.

**Test.** `RefillTest.logOutlastsASnapshotThatIsSlowerThanTheTraffic`. The tester's script exits with 0.

**A leader with little space.** The sender's own rate limit and pauses made the transfer outlast the log. It now drops both once the entries after the snapshot take a quarter of their limit, at the expense of the traffic's latency. `RefillTest.nodeIsRefilledUnderTrafficAlthoughItsLeaderHasLittleSpace` failed before.

**If even an unthrottled transfer is too slow,** the snapshot still repeated. It now [carries the changes](../snapshot-changes.md) that occur during the transfer, and
needs no log. `RefillTest.nodeIsRefilledAlthoughAnUnthrottledSnapshotOutlastsTheLog` failed before. The first test above now covers receivers of 0.3.0, as
`logOutlastsASlowSnapshotForAReceiverThatAcceptsNoChanges`.

**Failed attempt: backpressure.** `Applier.acceptsProposal` refused entries once those after the snapshot took half of their limit. The node of the
expected failure was then refilled, but its healthy majority acknowledged nothing for 6.5 s of simulated time, in one run. Timeouts are entries
too, so that breaks P7. It was reverted. Refusing only sends was not tried; the other groups on the shared WAL would have to refuse them too.
