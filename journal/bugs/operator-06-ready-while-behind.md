# A restarted node was ready while it was far behind

Found by an independent tester, a model. Promise: MON-1.

**How it showed.** At its first 200 from `/health/ready`, a node had 0 to 16 of the 400 payloads that it had missed.

**Cause.** Readiness compared the applied index with the replica's own commit index, which ends with its own log.

**Fix.** A replica also lags while the commit index in its leader's messages is beyond its log (`Group.lacksCommittedEntries`).

**Cost.** A rolling restart waits for each catch-up.

**Test.** `FormationTest.restartedNodeIsReadyOnlyWithTheEntriesThatItMissed`. The tester's script exits with 0.
