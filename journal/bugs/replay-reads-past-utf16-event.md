# A replay read past a UTF-16 event, and the run parked

**Found by:** an independent tester, a model, at 81079d5a. Promises: VALUE-1, P4. A regression of 5741408a, which no release has.

**How it showed:** With Jackson 2.21.4, a handler read a UTF-16 event of over 8 KiB. The next replay parked with "Unrecognized token" and the bytes of the next entry.

**Cause:** The codec passed a range of the history block to `createParser(array, offset, length)`. For input other than UTF-8, Jackson 2.21.4, 2.21.7 and 2.22.3 read beyond such a range. The bundled release does not.

**Fix:** The codec gets a copy of the payload again, and calls `createParser(array)`. That also removed the exception for mappers that expose their source. Copying only what looks like UTF-16 would have
kept the gain, but repeats Jackson's detection of encodings. The history was never damaged, so a parked run continues with the fixed worker.

**Test:** `PayloadsTest`, with a factory that ignores the end of a range, because the build has one release of Jackson.

**Cost:** One copy of each decoded payload, as in 0.4.0. See [the cost of a task](../replay-cost.md).
