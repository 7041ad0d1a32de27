# Unfinished bodies without a token blocked sends and health checks

Found by an independent tester, a model. Promise: LIMIT-10.

**How it showed.** 1,208 unfinished webhook bodies filled the buffer budget, and every send and health check got 429.

**Cause.** A webhook is authenticated only after its body, and nothing was evicted before the transfer timeout. Unread responses of public routes and pipelined requests could fill the budget in the same way.

**Fix.** When the budget is full, connections without a token that hold memory are closed, from the one with the oldest progress. A response no larger than a refusal is never replaced by one.

**Cost.** With a full budget, a slow webhook loses its connection before it is stored, and its sender retries.

**Test.** `HttpConnectionTest.stalledBodiesWithoutATokenAreEvictedForOtherRequests` and `healthChecksNeedNoBufferSpace`. They failed without the fix. The tester's script exits with 0.
