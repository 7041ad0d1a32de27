# The count of runs that lack a version missed loops with a large state

**Found by:** An independent tester, a model, at d1846202.

**How it showed:** The count was 0, and `retireVersion` then parked a run whose state had 3 KiB.

**Cause:** Iterations without a record preceded the marker, and no record may skip them, so every replay needs the old branch.

**Fix:** The marker says whether a replay passes the call without one before it, and the filter counts such a run. A marker of 0.4.0 counts if the next record of its loop stands for several iterations, which may include too many runs.
One that no record has followed yet is not recognized. Recording the state before the marker was rejected: the call is inside the iteration, when the body may have changed the state.

**Test:** `UnmarkedCallTest`, `RecordedVersionTest`.

**Cost:** Three bytes in each version marker.
