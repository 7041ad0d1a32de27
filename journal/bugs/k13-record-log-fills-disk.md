# The record log filled a disk, and stalled

Found by a developer, a model, in benchmarks of the second release. Promises: STORE-10, LIMIT-6.

**How it showed.** Three nodes filled a shared disk of 24 GB and refused sends. Two other runs had 20 s of ack p99 above 300 ms.

**Cause.** The log kept its garbage whatever space was free. The stalls were [a saturated store thread](../record-log.md#the-first-log-and-its-latency-episodes).

**Fix.** Garbage may take at most half of the free space, and cleaning stops before its copies fill the disk. The present log also needs less of the store thread.

**Repetition.** A smaller run at 3b9515d2: three nodes shared a tmpfs of 5,500 MiB, with retentions of 30 s, under
`mailrun bench --runs 20000 --rate 2000 --payload-size 8000 --duration 150s`. The free space levelled off at 833 MiB or more.
No send was refused, no answer was wrong, and the slowest measured ack took 127 ms. The run with 5M runs was not repeated.

**Cost.** More cleaning on a nearly full disk.

**Test.** `RecordLogStoreTest.lowDiskSpaceReducesTheGarbage` and `cleaningDoesNotFillTheDiskWhileASnapshotKeepsTheCleanedSegments`. The stalls depend on machine speed, and have no test.
