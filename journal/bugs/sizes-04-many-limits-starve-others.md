# A step under an unused limit did not start while 4,096 other limits had waiting runs

Found by an independent tester, a model, at d1846202.

**Cause.** A leader kept at most 4,096 queues, and closed one only when it was empty. Queues with running attempts counted too.

**Fix.** The bound applies to the queues that read the index. A new one replaces the least recently served, once that has had a
second and an answer from its limit. A scan with a wrapping cursor activates the others in turn. A replaced queue finishes its open request,
so that no permit is wasted, and goes on renewing the permits of its tasks.

Sleeping until the time of the next permit was rejected: concurrency limits have no such time, and the sleepers would need a bound of their own.

**Cost.** Above 4,096 queues, a leader scans the index each second, and a stored queue waits a second for each 4,096 others. Each active
queue still polls twice a second. The issuer still refuses new names while 65,536 limits of its partition are in use.

**Tests.** `LimitProgressTest.stepUnderAnUnusedLimitStartsWhileAllQueuesHaveWaitingRuns` and `limitsBeyondTheCapacityAreServedInTurn`.
