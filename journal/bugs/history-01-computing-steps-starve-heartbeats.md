# Steps that block and then compute starved a worker's heartbeats

Found by an independent tester, a model, at d1846202. Promise: STEP-3.

Status: fixed for backlogs; open for the case at the end

**How it showed.** 2,000 steps blocked for 1 s and computed for 20 ms on two cores. The nodes timed the worker out, the steps
repeated, and no run completed.

**Cause.** The pool limited only the jobs that computed at their start, so all 2,048 woke up together.

**Fix.** `StepPacer` starts steps no faster than the cores finish them, and gradually while their CPU time is unknown. It starts no further ones while
16 for each core compute after blocking. See [worker-cpu.md](../worker-cpu.md).

**Tests.** `StepPacerTest`, `HandlerThreadPoolTest`.

**Cost.** Until steps of a name have been measured, 40 start at once on each core, and 40 more each second.

**Still open.** Nothing restrains steps that started at different times and wake up at one instant, or that were light and turn heavy.
Over about 500 such steps on a core can therefore still repeat.
`StepPacerTest.stepsThatCanWakeUpTogetherFitInTheWorkerTimeout` is expected to fail.
