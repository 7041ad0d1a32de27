# A reset cannot repeat iterations that took different branches

Found by a model, while it fixed [the marker of a later iteration](reset-applies-marker-to-earlier-iteration.md).

Status: open

**How it showed.** A loop had executed the old branch without a marker, and then version 1. A forced reset to before the first iteration's step
parks the run. With either chosen version, both iterations take the same branch, so one of them has a second effect.

**Cause.** A chosen version becomes a marker, which lasts for the generation.

**Fix.** None was built. [The remaining rules](../declared-changes.md#the-remaining-rules) list the rejected options.

**Test.** `ResetVersionTest.resetBeforeTheFirstMarkerOfALoopRepeatsTheBranchOfEachIteration` is expected to fail, for both versions.
