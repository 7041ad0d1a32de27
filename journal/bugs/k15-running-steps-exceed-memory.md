# Steps that end together can exhaust a worker's heap

Found by a model. Promise: HANDLER-9.

Status: open

**How it shows.** 300 runs with steps of 3 s and results of 1 MiB killed a worker with 512 MB.

**Cause.** A result's size is known only when the step has returned, and by then it is on the heap.

**Attempt.** `StepPacer` starts steps of unknown result size at a limited rate, with which that load completes; see [task-lifecycle.md](../task-lifecycle.md#memory). Steps that started at different times and end at one instant, such as after the outage of a partner, remain bounded only by `maxConcurrentTasks`. So are steps whose results were small and turn large.

A hard bound must reserve 1 MiB for each running step, which allows 32 steps on that heap and so breaks HANDLER-8. A user who needs the bound can set `maxConcurrentTasks` to that number.

Spilling results to disk, or limiting how many are encoded at once, gives no bound either: a step can allocate its result and then block. That is from reasoning; neither was built.

**No fix keeps both promises.** Take 300 steps that each block until all 300 have started. In program A each then returns 10 bytes.
In program B each allocates its result of 1 MiB, and returns when all have done so. Until the last start, the worker observes the same in
both. docs/workflows.md promises 2,048 "handlers that execute at once", and that "a step may block or compute for as long as it needs", so
it must start all of A. It then has started all of B, whose 300 MiB exist before any code of the SDK runs again. That exceeds HANDLER-9's
"an eighth of its heap" on any heap below 2,400 MiB. A bound needs a declared result size, which would be a new feature.

**Test.** `ThreadedWorkerTest.runningStepsOfUnknownResultSizeFitInTheMemoryBudget` is expected to fail.
