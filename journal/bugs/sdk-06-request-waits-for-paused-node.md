# A Python request stayed on a paused node

Found by an independent tester, a model, at d1846202.

Status: fixed

**How it showed.** With a reply timeout of 45 s, no other URL was tried for 50 s, and the run's wait timed out.

**Cause.** One long poll held both the send and the wait for the reply.

**Fix.** The first poll waits 1 s, and later ones 10 s. A first poll without a wait was rejected, because it sends every
request twice.

**Test.** `test_request_learns_the_outcome_before_it_waits_long`. It fails on 0.4.0. The tester's script exits with 0.

**Cost.** A reply that takes over 1 s costs a duplicate send, and one more each 10 s.
