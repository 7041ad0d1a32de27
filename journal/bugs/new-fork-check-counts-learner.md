# The scenario `fork-across-deliveries` counted a learner's copy

Found by the simulator at 8bf1b795, with seeds 20122837, 20155063, 20187945 and 20194915.

Status: fixed. The first fix below loosened the check, as an independent tester, a model, judged. The fork now [uses a learner's copy](#using-the-copy), and the check counts it again.

**How it showed.** `fork: order-1 is not served, although no delivery is lost or repeated`.

**Cause.** In all four seeds, the three voters of group 1 were copied at index 7, before the deliveries. The destination of a move was copied
later, as a learner, at index 27, 25, 30 and 28. A fork [discards a learner's copy](../identity.md#copies-taken-across-a-move), so group 1 resumed
from index 7, and its senders and receivers had to refuse. `DeliveryRecord` counted the learner's copy as part of the fork.

**Fix.** It counts a copy only if its node is a voter in the copy's own log, both for a delivery's cause and for its effect. So a learner's copy no longer
justifies a refusal either. It reads the unapplied memberships from the recorded Raft messages, and nothing from `ForkVerifier` or `ForkDecision`.
The nodes are unchanged. The manual asked for copies of a settled cluster, but said only that a fork resumes from the newest ones. It now names this exception.

**Failed attempt.** Using the applied membership broke 6 of 150 `fork-across-transfer` seeds. In the three that were traced, the newest copy had logged
its promotion without applying it. Such a copy is a voter, and the fork uses it.

**Tests.** `ForkTest.forkMayRefuseIfOnlyALearner…` runs the first three seeds, and fails without the fix. The fourth no longer failed after later commits,
and passes on 8bf1b795 with the fix. `ForkTest.forkMayRefuseIfOnlyAVoter…` fails with the failed attempt.

## Using the copy

Raft here already lets a learner win an election without its own vote, replicate its log and nominate a voter. A fork now keeps a learner's copy if it is longer than
those of all voters, and makes it campaign. Any other learner's copy is discarded as before. A learner that has won is no longer suspect, so its node keeps polling
until another replica leads; otherwise its crash would leave voters that wait for a longer log.

The three seeds are now `ForkTest.forkServesARunWhoseDeliveryOnlyALearnerHas`, and fail if the copy is discarded. No other of 700 seeds did, so `fork-from-learner` provokes the case.
Its first version passed without the fix, because older copies agree with each other. It now demands the learner's payments, and 8 of 24 seeds fail without the fix.

## An overload counted as a refusal

Found by the sweep after that fix. Seed 126 gave the same message for `order-9`, with either version of the check.

**Cause.** The scenario sends 32 queries at once, and a seed can limit a node to 4 concurrent queries. One query ended as `OVERLOADED`, which the scenario
took for a refusal of the fork. No partition had refused.

**Fix.** The scenario repeats such a query at most twice, within the original 10 s. A query that is still not served is checked as before.

**Test.** `ForkTest.forkServesAQueryThatIsRetriedAfterAnOverload`.
