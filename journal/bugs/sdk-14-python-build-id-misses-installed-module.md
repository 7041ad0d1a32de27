# The default Python build ID missed an installed module

**Found by:** An independent tester, a model, at d1846202.

**How it showed:** Two releases had one build ID, so a run executed both branches after a worker was killed.

**Cause:** An installed module counted only if it mentioned `WorkflowContext`, which Python code need not.

**Fix:** A module with a version call counts too. The same scan [declares the changes](../declared-changes.md).

**Test:** `test_build_id.py`.

**Cost:** The default build ID of such an application changes once.
