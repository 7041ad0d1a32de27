# SDK senders that retried each second did not recover from a surge

Found by a developer, a model, with `mailrun bench --retry-refused`. Promise: LIMIT-5. Status: fixed

**How it showed.** At 35,000 sends/s, the senders had not recovered 62 s after a surge of 5 s. Their client refused up
to 680,000 calls a second itself.

**Cause.** The SDK polled its sockets once for up to 100,000 calls, and set a timer for each refusal.

**Fix.** Since e02860d, it takes batches of 512 calls, and failures expire in a list. In [one
run](../overload.md#second-design), a backlog of 680,000 was then gone in 25 s. That run has not been repeated since.

**Test.** `SubmissionQueueTest.backlogDelaysOtherWorkOfTheLoopByOneBatch`.
