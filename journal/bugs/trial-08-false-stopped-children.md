# A reset claimed that a close policy had stopped children that had all completed

Found by an independent tester, a model, at d1846202.

Status: fixed

**How it showed.** With 33 completed children, a reset needed force.

**Cause.** The failure recorded whether the stack of stops was empty, but its older pages keep closed children.

**Fix.** The answers to the stops decide. A run that failed with 0.4.0 keeps its mark, and needs force.

**Test.** `ChildStopsTest.resetNeedsNoForceIfNoPolicyHasStoppedAChild`.

**Cost.** None.
