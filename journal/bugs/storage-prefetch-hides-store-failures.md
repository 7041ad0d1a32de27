# A prefetch ignored the failures of the store

**Found by:** CI, through `CorruptStoreTest.haltsWhenOnlyAReadFindsACorruptBlock`. No release has the bug.

**Cause:** e075031a made `ItemPrefetch` ignore every exception, since an operation on a stale copy of a run can throw any. So the event loop repeated a blocking read that had found corruption.

**Fix:** An exception that the store itself throws ends the prefetch again. The test is unchanged.
