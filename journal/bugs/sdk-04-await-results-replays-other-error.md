# await_results raised another exception in a replay

Found by an independent tester, a model, at d1846202.

Status: fixed

**How it showed.** One child's result did not fit and a later child failed. The first execution got `ChildFailedError`,
and the replay `PayloadDecodeError`.

**Cause.** The sidecar's `awaitResults` decoded each result, and so consumed a marker that belonged to the handler's
later `await_result`.

**Fix.** The sidecar only waits, and throws for the first failed child or for an error that the handler has already got.
Python then reads each result. Java's order, in which a decoding error precedes a later child's failure, was rejected:
0.4.0 recorded no marker for the first child, so its histories would park.

**Test.** `test_await_results_raises_alike_in_a_replay`. It fails on 0.4.0. The tester's script exits with 0.

**Cost.** One call to the sidecar for each child. The sidecar's protocol has version 2, and version 1 still works.
