# The sidecar kept every event of a Python loop

**Found by:** An independent tester, a model, at d1846202.

**How it showed:** One run read 700 events of 512 KiB in a loop, and the sidecar ran out of its heap of 256 MB.

**Cause:** The sidecar kept each event for the life of the handler, and the cache charged at most a quarter of its budget for a handler.

**Fix:** The host releases events and children that are unreachable. Dropping them at the end of an iteration would not help a plain loop, and would break a handler that keeps one.
The cache charges a handler in full, and keeps one above its budget, whose replay would need that memory again.

**Test:** `test_released_values.py`, `CachedHandlerTest.onlyOneHandlerAboveTheBudgetIsKept`.

**Cost:** One optional field in a call of the sidecar. Of several runs on one worker whose replayed histories each exceed a sixteenth of the heap, all but one are replayed at each task.
