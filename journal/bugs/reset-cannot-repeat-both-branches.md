# A reset cannot repeat iterations that took different branches

Found by a model, while it fixed [the marker of a later iteration](reset-applies-marker-to-earlier-iteration.md).

**How it showed.** A loop had executed the old branch without a marker, and then version 1. A forced reset to before the first iteration's step
parks the run. With either chosen version, both iterations take the same branch, so one of them has a second effect.

**Cause.** A chosen version becomes a marker, which lasts for the generation.

**Fix.** [The discarded history decides the call](../declared-changes.md#one-list), and the earlier iteration has version 0 without a marker, as it had before.
If the run has left that history, it parks, and `resume --choose-version CHANGE:0` applies up to the marker.

**Test.** `ResetVersionTest.resetBeforeTheFirstMarkerOfALoopRepeatsTheBranchOfEachIteration` and `chosenVersion0OfAnEarlierIterationEndsAtTheDiscardedMarker`.

**Cost.** Four more bytes of hash for each discarded entry.
