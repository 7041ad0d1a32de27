# One lock in the JSON codec kept handlers seconds behind

Found by an independent tester, a model, at d1846202. It is also K63.

Status: fixed

**How it showed.** `long-plain` had a send-to-handler p99 of 4 to 5 s on half-idle workers.

**Cause.** Jackson's bounded buffer pool has one lock. When its holder was preempted, the thread pool took the waiting
threads for blocked ones and started more, up to 1,536.

**Fix.** `StripedBufferPool` has 64 slots and no lock. For locks in users' code, a thread that waits for a computing owner now
counts as computing (`ThreadStates`).

**Tests.** `StripedBufferPoolTest`, `ThreadStatesTest`.

**Cost.** None known.
