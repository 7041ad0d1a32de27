# A ThreadLocal that one run sets is seen by another

Found by a developer, a model. Promise: HANDLER-6.

Status: open

**How it showed.** A handler or step that does not remove a `ThreadLocal` leaves its value to the next job of
that thread.

**Cause.** `HandlerThreadPool` reuses platform threads, and the JDK has no public method that clears the
values of a thread.

**Test.** `HandlerThreadPoolTest.jobDoesNotSeeTheThreadLocalOfAnother` is expected to fail.

**Failed attempt.** Each thread ended after one job, and started its successor. With `mailrun bench --runs
3000 --rate 1000 --storm-runs 10000`, and one node, one worker and the load on two cores of a shared machine,
the worker's CPU time rose from 231 to 727 µs a send. The last of 10,000 timeouts reached its handler after
10.7 s instead of 1.7 s. That is one run each. Late timeouts in every application seemed worse than a value
that the application can remove, so the change was dropped. Virtual threads had [stalled other
handlers](task-lifecycle.md).
