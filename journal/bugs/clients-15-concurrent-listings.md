# Concurrent listings stopped a gateway

Found by an independent tester, a model. Promise: GATE-1.

**How it showed.** 64 listings of 1,000 runs with reasons of 16,000 bytes exhausted the heap.

**Cause.** A page kept whole descriptions, and counted against the budget only once it was complete.

**Fix.** A page keeps only the listed fields and charges each batch to the buffer budget. Without space it ends early, or gets 429 if it is empty. Nodes have the same code.

**Cost.** None.

**Test.** `HttpConnectionTest.listingsCountTheirItemsAgainstTheBudget`. It failed without the fix. The tester's script exits with 0.
