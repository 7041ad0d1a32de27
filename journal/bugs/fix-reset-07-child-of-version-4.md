# A child that failed under 0.4.0 escapes its close policy

Found by an independent tester, a model, after the fixes of resets and keys for 0.5.0.

Status: open

**How it showed.** Such a child was reset with force after the upgrade, and kept running when its parent completed with
`TERMINATE`.

**Cause.** Version 4 removed the stop from the parent at the outcome of the child, and the child does not know its
policy.

**Attempt.** Only designs. The parent's history may be of a later generation, so it cannot always supply the stop.
Refusing every such reset would also prevent the repair of children without a policy, which 0.4.0 allows. The case ends
with the history retention after the upgrade.

**Test.** `EarlierFailureResetTest.childThatFailedUnderVersion4ObeysItsClosePolicy`, which is expected to fail.
