# Steps that computed after blocking kept handlers from starting

Found by an independent tester, a model, in the fix of [history-01](history-01-computing-steps-starve-heartbeats.md). No release had it. Promise: WAIT-9.

Status: fixed

**How it showed.** Five such steps on a one-core worker delayed the timeouts of their workflow by up to 19.6 s.

**Cause.** The pool counted them against the limit of four computing jobs for each core, which applies to every handler.

**Fix.** The pool counts them separately, and the count suspends only paced starts of steps. The longest delay was then 172 ms.

**Test.** `HandlerThreadPoolTest.jobsThatComputeAfterBlockingOverloadTheirQueueButDelayNoJob`.

**Cost.** More threads are runnable during a backlog. See [worker-cpu.md](../worker-cpu.md).
