# An emptied founder joins whichever side contacts it first

Found by an independent tester, a model, as step 2 of [another bug](new-obsolete-node-stops-founder.md).

Status: fixed, under the assumption that the seeds name the intended cluster

**Cause.** `Joiner` applied to any member that expected it, and accepted the first admission.

**Fix.** It accepts the admission of a node that is no seed once all seeds have answered and a controller has confirmed that node's map, or else
10 s after the first contact.

**Test.** Both cases of `RestoredFounderTest.emptiedFounderPrefersItsSeedsAndThenAMapWithAController` failed without the fix.

**Cost.** An emptied node that no seed admits rejoins 10 s later if a seed is down, the cluster has no controller, or the member runs an earlier release.

**What no rule can fix.** Both sides list the founder under one name and address, and its disk is empty. If both have a controller, the operator may have
restored the founder by mistake or on purpose, and all messages are equal. Only the seeds state which.
`RestoredFounderTest.emptiedFounderWithoutSeedsJoinsTheFirstSide…` shows what happens without them.
