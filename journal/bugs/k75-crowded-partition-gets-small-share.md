# A small busy worker gives some runs a quarter of their share

Found by a model, in the simulator. No numbered promise.

Status: open

**How it shows.** One handler serves 24 runs that each repeat a step and a timer of 100 ms. The mean is 20 tasks, and some of the 15 runs of one partition get 4.

**Cause.** Three choices each reserve half for short queues and new entries: the worker's among nodes, the node's among partitions, and `FairBuffer`'s among runs.
They keep a timeout from waiting behind a storm. Together they guarantee a run only an eighth of the even share.

**Attempt.** In `FairBuffer`, a run that had been served as the newest was passed over once when it came back, since one run can otherwise take all those turns. In eight
seeds the fewest tasks were 4, 7, 8, 8, 8, 9, 9 and 10. In two of them even the partition's mean was below 9, so no order within a queue can reach 10. It was not kept.

**Why it is open.** The favoured runs are timeouts that have just fallen due, like those that must overtake a storm. Any rule that makes a recently served run wait for
older ones also makes a run with short timers wait for a whole storm, against P7. Making the three choices together would guarantee half of the share on average. That needs
the nodes' numbers of queues and the worker's totals in the protocol, and was not built.

**Test.** `WorkerShareTest.everyRunGetsHalfOfTheEvenShareOfTheOnlyHandler` is expected to fail.
