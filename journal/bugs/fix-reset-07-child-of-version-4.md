# A child that failed under 0.4.0 escapes its close policy

Found by an independent tester, a model, after the fixes of resets and keys for 0.5.0.

**How it showed.** Such a child was reset with force after the upgrade, and kept running when its parent completed with
`TERMINATE`.

**Cause.** Version 4 removed the stop from the parent at the outcome of the child, and the child does not know its
policy.

**Fix.** The reset of such a child is refused, even with force. A child notes at its failure that its outcome keeps the policy. That
outcome has a field of version 5, so a parent whose partition is still at version 4 cannot accept it and drop the stop.

Restoring the stop was rejected. The parent's history may be of a later generation or purged, so the policy can be unknowable, and the
parent may have closed already.

**Cost.** Children without a policy are refused too, since no record tells them apart. That lasts for the history retention after the
upgrade. A child that 0.4.0 has already reset stays without its policy.

**Test.** `EarlierFailureResetTest.childThatFailedUnderVersion4ObeysItsClosePolicy`.
