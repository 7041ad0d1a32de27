# Large events among small ones exhausted the heap of nodes

Found by an independent tester, a model, at d1846202. Promise: LIMIT-7.

Status: fixed

**How it showed.** 6,000 runs each read one event of 1 MB from a mailbox with 80 small ones, and two of three nodes exited.

**Cause.** The size of a wait's outcome was estimated from the average unread event, 12 KB here, which needed no reservation.

**Fix.** `OutcomeLoader` reads the events before the commit is proposed, and reserves what it reads. See [task-memory.md](../task-memory.md).

**Test.** `TaskMemoryTest.largeOutcomesAmongSmallEventsAreReadWithinTheBudget`.

**Cost.** If a run has over 16 KiB of unread events and the awaited one is outside its record, the leader reads it before replication
instead of during it. That was not measured.
