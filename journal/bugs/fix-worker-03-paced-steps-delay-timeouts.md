# Tasks that waited for a pacer kept timeouts from an idle worker

Found by an independent tester, a model, in the fix of [history-01](history-01-computing-steps-starve-heartbeats.md). No release had it. Promise: WAIT-9.

Status: fixed

**How it showed.** While 300 tasks waited for the pacer of one step, timeouts of their workflow were up to 31.9 s late on a worker that used 6% of its core.

**Cause.** The length of one step's queue limited the tasks of the whole workflow, although a task does not show which step it will reach.

**Fix.** That limit is deleted. The longest delay was then 81 ms.

**Test.** `HandlerSchedulerTest.tasksThatAwaitAPacerLeaveCreditsForOtherTasksOfTheirWorkflow`.

**Cost.** A worker takes more tasks of a paced backlog, and returns those without a commit after 500 ms. See [worker-cpu.md](../worker-cpu.md).
