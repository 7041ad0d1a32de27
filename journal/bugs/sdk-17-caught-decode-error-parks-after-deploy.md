# A caught decoding error parked a run until the old build returned

**Found by:** An independent tester, a model, at d1846202.

**How it showed:** A worker was killed during a deploy while a malformed event was pending. The run parked, and `resume` had no effect.

**Cause:** The lost build may have decoded the event and started a step, which only that build could refute.

**Fix:** The failure names `mailrun resume`, which waives the tasks that were lost until then. A later loss counts again. A fingerprint of each event type would avoid the parking, but cannot cover a custom codec or a validating constructor.

**Test:** `VersionChoiceTest.resumeAllowsADecodingErrorOnlyAfterEarlierLosses`.

**Cost:** One field in the record of such a run.
