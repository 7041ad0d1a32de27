# A learner that discarded its log made its intact node count as lost

Found by a developer, a model, with `RandomFaultTest` seed 10474. Promise: STORE-1. Status: fixed.

**How it showed.** One voter lost its disk, and a partition waited for `recover`, although the other two had every entry.

**Cause.** One of those two was an unverified learner of another group, and emptied that log to take a snapshot. The leader's next heartbeat held its earlier acknowledgement. The node took that for a rollback of its disk, and marked all its replicas as lost.

**Fix.** Such a heartbeat to a suspect replica with an empty log marks only that replica.

**Cost.** None.

**Test.** `RecoveryRuleTest.discardedLogOfALearnerIsNoEvidenceAgainstItsOtherReplicas`.
