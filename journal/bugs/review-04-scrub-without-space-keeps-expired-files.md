# A scrub without space kept expired files, and scanned the journal on the store's writer

**Found by:** A review of the design by a model, at d1846202. It reproduced the first on the store alone, and found the second by reading.

**Cause:** The files of a scrub were exempt from expiry, and a copy needed space for the whole file. The deletion of journal rows was one task of the only writer.

**Fix:** Expiry waits only for the scan, which needs no space. A copy leaves out what has expired since, and needs space only for the rest. The journal is scanned in pages,
as the first stage of the scrub, by the flushes that do its other work.

**Test:** `ArchiveStoreTest.scrubWithoutSpaceDoesNotPreventExpiry` and `eachFlushOfAScrubExecutesABoundedPartOfItsPreparation`.

**Cost:** The scan also deletes rows with names of keys that were written after the scrub began.
