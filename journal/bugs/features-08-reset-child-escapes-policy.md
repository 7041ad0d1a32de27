# A child that was reset ignored its parent's close policy

Found by an independent tester, a model, at d1846202.

Status: fixed

**How it showed.** The parent was cancelled, and its child with `TERMINATE` went on to ship.

**Cause.** The parent forgot the policy at any outcome, but a failure is not final.

**Fix.** The parent marks the outcome of a failure and keeps the policy. A stop that finds the child still failed is
recorded there, and later resets are refused. Force could not be the condition, because every reset of a child needs it.
A policy that 0.4.0 has already forgotten is gone.

**Test.** `ChildStopsTest.policyStopsAChildThatWasReset`, `failedChildIsNotResetAfterItsStop`.

**Cost.** One stop for each failed child. Such a child can no longer be reset once its parent has closed.
