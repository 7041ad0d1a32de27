# A Python step with multiprocessing.Pool hung

Found by an independent tester, a model, at d1846202.

Status: fixed

**How it showed.** A child of the pool sometimes survived its SIGTERM, and the step never returned.

**Cause.** Forked children inherited the handler of `Worker.run`, which only schedules an exception.

**Fix.** SIGTERM is blocked during a fork, and the child restores the earlier handler before it unblocks the signal.

**Test.** `test_sigterm_kills_a_forked_child`. It fails on 0.4.0. The tester's script exits with 0.

**Cost.** None.
