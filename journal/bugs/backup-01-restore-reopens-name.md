# A restore reopened an event name that had closed before the backup

Found by an independent tester, a model, at d1846202.

Status: fixed

**How it showed.** A name whose time had passed during a hold, which was then released, accepted a payment in the
restored cluster.

**Cause.** The closing followed only from the partition's time of the release, which a backup lacks.

**Fix.** A release starts a sweep that stores each closing, and a backup adds those that the sweep has not reached. A
backup of 0.4.0 still lacks them. See [closings-under-holds.md](../closings-under-holds.md).

**Test.** `EventDeadlineTest.restoreDoesNotReopenANameThatClosedAtARelease`, `sweepAfterAReleaseRecordsTheClosing`.

**Cost.** Each release of the cluster's hold scans the open runs, at about 10,000 a second in each partition.
