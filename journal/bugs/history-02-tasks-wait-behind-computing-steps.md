# A worker kept tasks that it could not start

Found by an independent tester, a model, at d1846202. Promises: P7, WAIT-9.

Status: fixed

**How it showed.** Timeouts were 18 to 24 s late behind four long steps on a one-core worker, beside an idle worker.

**Cause.** A task counted as executing once it was in the pool's queue, so it was never released, and credits ignored that queue.

**Fix.** `HandlerStarts` withdraws a handler that has waited 500 ms for a thread, and limits the workflow to what has lately started.
A step with an `attemptTimeout` is refused while the pool of such steps is stalled, which releases its task too. The attempts of a parallel group
without timeouts still wait in that pool. The tester's case now has a longest delay of 814 ms.

**Tests.** `CreditTest.tasksThatFindNoThreadGoBackAndNoneFollowUntilOneIsFree`, `StepPacerTest.stepWithATimeoutWaitsOutsideAStalledPool`.

**Cost.** One small object for each start of a handler.
