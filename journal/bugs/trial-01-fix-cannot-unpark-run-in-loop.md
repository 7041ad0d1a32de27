# A fix could not unpark a run that had failed after a step in a loop

**Found by:** An independent tester, a model, at d1846202.

**How it showed:** The fixed code departed from the history at the record of the loop.

**Cause:** The commit that saves step results before a failure included the marker of the exception. It also included times, random values and versions, which fixed code may lack as well.

**Fix:** Those entries stay unrecorded if nothing follows them. A replay skips the marker of an exception that the code no longer throws, which resumes the runs of 0.4.0.

**Test:** `FixedCodeTest`.

**Cost:** None.
