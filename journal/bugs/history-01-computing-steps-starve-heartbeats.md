# Steps that block and then compute starved a worker's heartbeats

Found by an independent tester, a model, at d1846202. Promise: STEP-3.

Status: fixed for backlogs; open for the case at the end

**How it showed.** 2,000 steps blocked for 1 s and computed for 20 ms on two cores. The nodes timed the worker out, the steps
repeated, and no run completed.

**Cause.** The pool limited only the jobs that computed at their start, so all 2,048 woke up together.

**Fix.** `StepPacer` starts steps no faster than the cores finish them, and gradually while their CPU time is unknown. `StepThread` lowers the
priority of steps as their number grows. See [worker-cpu.md](../worker-cpu.md).

**Tests.** `StepPacerTest`, `StepThreadTest`.

**Cost.** Until steps of a name have been measured, 40 start at once on each core, and 40 more each second. Threads that a step of
low priority creates inherit that priority.

**Still open.** Steps that started at different times and wake up at one instant, or that were light and turn heavy, have only the
priority. That does not help while the JVM deoptimizes code. Over about 500 such steps on a core can therefore still repeat.
`StepPacerTest.stepsThatCanWakeUpTogetherFitInTheWorkerTimeout` is expected to fail.
