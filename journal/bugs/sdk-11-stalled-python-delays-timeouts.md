# A Python worker that could not run took tasks

Found by an independent tester, a model, at d1846202. Promise: P7, WAIT-9.

Status: fixed

**How it showed.** 18 of 40 timeouts were up to 27 s late beside an idle worker, while one step held the interpreter's lock.

**Cause.** The sidecar granted credits for its own threads, and kept the tasks whose invocations Python did not read.

**Fix.** `HostMonitor` starts handlers only after the answer to a ping, and returns tasks and revokes credits while one is overdue. See
[python-sidecar.md](../python-sidecar.md#a-host-that-stalls). The longest delay of the tester's case is now 0.17 s.

**Tests.** `test_worker_takes_no_task_while_a_step_holds_the_interpreter_lock`, and the four tests of a stalled host in `CreditTest`.

**Cost.** One round trip through the pipes for each batch of starting handlers, and four a second on an idle worker.
