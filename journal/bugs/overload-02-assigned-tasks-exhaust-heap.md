# Slow steps exhausted the heap of every node

Found by an independent tester, a model, at d1846202. Promises: LIMIT-7, LIMIT-5.

Status: fixed

**How it showed.** At about 80,000 tasks in progress a node exited with `OutOfMemoryError`, and again after each restart.

**Cause.** Each assignment pinned its run's record, and only the workers' credits bounded the assignments. Reclaims and commits
also loaded any number of records at once.

**Fix.** `TaskMemory` bounds assignments, their records and unanswered commits in bytes. See [task-memory.md](../task-memory.md).

**Test.** `TaskMemoryTest`. The simulator's idle check requires that no byte remains charged.

**Cost.** Beyond 128 MiB of records, the commit of a slow task first reads its record. A node with the default heap dispatches about
500,000 tasks of one workflow at once. The read budget of tasks fell from four sixteenths to three.
