# A reset or resume executed the other branch, and charged twice

**Found by:** An independent tester, a model, at d1846202.

**How it showed:** A step failed after its effect, a deployment replaced it behind a version marker, and the reset run executed the replacement with another key. A second tester showed the same for `resume`.

**Cause:** The discarded attempts were the only evidence of the old branch.

**Fix:** The run keeps [version constraints](../declared-changes.md#resets), which the worker applies and the leader checks. Discarding a marker whose branch has begun needs force, since code without the call would ignore them.

**Test:** `ResetVersionTest`, and the scenario `version-choices`.

**Cost:** A fix that adds a guarded step before the failed one needs `--choose-version`. The rule needs state machine version 5.
