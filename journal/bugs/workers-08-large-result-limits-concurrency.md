# After one large run, a worker executed its workflow serially

Found by an independent tester, a model. Promise: HANDLER-8.

**How it showed.** After a round of 12 results of 1 MB on a heap of 256 MB, 40 runs with a step of 1 s took 40.5 s.

**Cause.** Each task reserved the size of the largest decision, which fell by 1/256 with each later one.

**Fix.** `ResultSize` divides that maximum by the number of results since the last large one, which stays at or above their mean if large results recur regularly. It does not decay with time, because an idle period says nothing about the next results. A task that waits 500 ms for memory is released to other workers. The 40 runs now take 5.3 s (one run).

**Limit.** If one decision took over half of the budget for results, the next task of that workflow executes alone on that worker.

**Test.** `ThreadedWorkerTest.smallStepsOverlapSoonAfterARoundOfLargeResults`, which failed without the fix. The tester's script exits with 0.
