# An erasure left a run's bytes in the logs of partitions that never stored them

Found by an independent tester, a model, in 0.5.0 before its release.

**How it showed.** Four erasure timeouts later, the write-ahead logs of other nodes still had a child's result for a
closed parent, the payload of a refused send to a key, and an event that had first gone to the key's earlier holder.

**Cause.** A command is logged before it is refused. Only the partitions that the run's record named were told to scrub.
Two earlier fixes had each added one kind of link ([keys](erasure-misses-partition-of-key.md),
[re-sent events](erasure-misses-key-of-resent-event.md)).

| Option | Verdict |
|---|---|
| More links | No list can be complete. A client's stale route leaves no trace in the run |
| Scrub all partitions if the run has a parent, a delivery or an event of a key | It misses a send to a key that was refused and then sent to the run's ID, and needs review with each new feature |
| **Every erasure scrubs all partitions** | Chosen. It deletes the links without rows |

**Fix.** Each erasure raises `scrub_number`, as that of a purged run did. The number is at least the log time, because
a partition whose policy lags would otherwise ask for a number that has had its scrub. It no longer raises the revision of
the settings, which would make an operator's change conflict during a bulk erasure. A cluster that has erased runs under
0.4.0 scrubs all nodes once after its upgrade.

**Cost.** One erasure makes every node rewrite its files, instead of the replicas of one partition. That is at most once in half
an `erasure-timeout` (12 hours), and nothing new where all nodes have all partitions, or a few dozen runs are erased in that time.
While erasures go on, each round of the controller changes the cluster map and adds one log entry to each partition. The other
partitions' nodes need the controller to learn of the erasure. A scrub can delete rows of the backups' change journal, so the
slots of any node may then be copied in full.

**Tests.** `ErasureTest.erasureOfARunWithoutLinksRequiresAScrubOfAllPartitions` and
`laterErasureRequiresAnotherScrubAlthoughThePolicyLacksTheFirst`, `ScrubNumberTest`.
