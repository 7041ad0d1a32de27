# A send took 10.5 s during the conversion of runs from 0.1.0

Found by a developer, a model, in [one upgrade under load](../store-review.md#rollback-and-upgrade). Promise: BRIEF-3.
Status: three causes fixed. The run was not repeated, so it is unknown which of them it met.

**How it showed.** Three nodes, the workers and the load shared 8 cores. A storm of 30,000 timeouts met the conversion
of long runs, and a send to a hot run took 10.5 s with its retries. No answer was wrong.

**Causes.** The run preceded [the pacing of long purges](core-08-mass-purge.md). Reading found more work that a send
waits for, and that nothing bounded by its cost.

| Cause | Fix | Test | Before | After |
|---|---|---|---|---|
| Sealing was charged for history entries, not for their events or bytes | `Sealer.estimateItemCount` | `RetentionServiceTest.conversionOfBatchWaitsIsPacedByTheirEvents` | 49,900 keys written per commit delay | 2,585 |
| The sweep's purges cost one token, but sealed a run that a storm or send had converted since the scan | They only convert the record | `sweepDoesNotSealRunsThatASendHasConvertedSinceItsScan` | 9,800 | 491 |
| A failure or continue-as-new [searched](upgrade-12-last-read-no-dead-letter.md) up to 16,384 entries of any size, and the events of 256 waits, on the node's loop | The search is bounded by items and bytes, and prefetched | `Version1RunTest.searchReadsNoEventOfAnEarlierWait`, `oneCommandSearchesABoundedNumberOfBytes` | Both failed | Under 100 and 20 reads |

**Cost.** Runs with batch waits or a backlog of events are sealed more slowly.
