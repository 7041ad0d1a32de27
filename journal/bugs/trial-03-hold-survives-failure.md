# A run kept the hold of an earlier reset, and never timed out

Found by an independent tester, a model, at d1846202.

Status: fixed

**How it showed.** No command could release a failed run, and the next reset silently restored its hold.

**Cause.** A reset added its hold to the stored one.

**Fix.** A hold ends with the close, as `describe` already showed. A reset holds the run exactly if it is asked to.

**Test.** `ResetTest.holdOfAnEarlierResetEndsWithTheFailure`.

**Cost.** A run that was held when it failed needs `--hold-timeouts` again.
