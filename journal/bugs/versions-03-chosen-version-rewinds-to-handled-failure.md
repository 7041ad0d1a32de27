# A chosen version rewound a parked run to a handled failure

**Found by:** An independent tester, a model, after de9bb3d8.

**How it showed:** `reset --choose-version` repeated a declined charge that the handler had replaced by a transfer. For a history above 10,000 entries it was refused.

**Cause:** The marker was sought only before the last failed step, which was sought in the whole history and was also the fallback.

**Fix:** The marker is sought from the end. A parked run without one is refused, unless it has parked in place of failing at its last step.

**Test:** `ResetVersionTest.chosenVersionOfAParkedRunKeepsAHandledFailure`.

**Cost:** None.
