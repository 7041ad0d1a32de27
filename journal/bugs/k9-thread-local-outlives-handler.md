# A ThreadLocal that one run sets is seen by another

Found by a developer, a model. Promise: HANDLER-6.

Status: fixed

**How it showed.** A handler or step that does not remove a `ThreadLocal` leaves its value to the next job of
that thread.

**Cause.** `HandlerThreadPool` reuses platform threads, and the JDK has no public method that clears the
values of a thread.

**Fix.** After each job, `ThreadLocalCleaner` reads the thread's maps, and calls `remove` on each key except the
JDK's caches of native buffers. It reads them by reflection if `java.lang` is open, and otherwise with
`sun.misc.Unsafe`. If neither works, or a value remains, the thread ends. So only the speed depends on the
JDK's internals.

**Test.** `HandlerThreadPoolTest.jobDoesNotSeeTheThreadLocalOfAnother`. In
`journal/reproductions/thread-local-outlives-handler.py`, 50 runs saw 129 values of others. They now see none,
on Java 21 and 25, and with `--sun-misc-unsafe-memory-access=deny`.

**Cost.** A cache in a `ThreadLocal`, such as Jackson's buffers, lasts for one job. With the load below, and one
core of a busy machine for each process, in two alternating runs:

| | Before | After |
|---|---|---|
| The worker's CPU time for a send | 226, 278 µs | 334, 310 µs |
| The last of 10,000 timeouts reaches its handler | 937, 929 ms | 806, 892 ms |

**Failed attempt.** Each thread ended after one job, and started its successor. With `mailrun bench --runs
3000 --rate 1000 --storm-runs 10000`, and one node, one worker and the load on two cores of a shared machine,
the worker's CPU time rose from 231 to 727 µs a send. The last of 10,000 timeouts reached its handler after
10.7 s instead of 1.7 s. That is one run each. Late timeouts in every application seemed worse than a value
that the application can remove, so the change was dropped. Virtual threads had [stalled other
handlers](../task-lifecycle.md).
