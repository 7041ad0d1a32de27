# Repeated request IDs leaked long-poll slots

Found by an independent tester, a model. Promise: LIMIT-8.

**How it showed.** Two connections with 40,000 long polls of one ID each left all slots taken after they closed.

**Cause.** A repeated ID replaced the entry by which a query is cancelled, in the session and in its relay.

**Fix.** A request with the ID of an unanswered query or relayed request is refused.

**Cost.** None.

**Test.** `ClientSessionTest.longPollWithAnUnansweredIdIsRefused`. It failed without the fix. The tester's script exits with 0.
