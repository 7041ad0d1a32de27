# Steps that end together can exhaust a worker's heap

Found by a model. Promise: HANDLER-9.

Status: fixed for results of unknown size; open for results that were small and turn large

**How it shows.** 300 runs with steps of 3 s and results of 1 MiB killed a worker with 512 MB.

**Cause.** A result's size is known only when the step has returned, and by then it is on the heap.

**First attempt.** `StepPacer` started steps of unknown result size at a limited rate, with which that load completes; see [task-lifecycle.md](../task-lifecycle.md#memory). Steps that started at different times and end at one instant, such as after the outage of a partner, remained bounded only by `maxConcurrentTasks`. So were steps whose results were small and turn large.

A hard bound must reserve 1 MiB for each running step, which allows 32 steps on that heap and so breaks HANDLER-8. A user who needs the bound can set `maxConcurrentTasks` to that number.

Spilling results to disk, or limiting how many are encoded at once, gives no bound either: a step can allocate its result and then block. That is from reasoning; neither was built.

**No fix keeps both promises.** Take 300 steps that each block until all 300 have started. In program A each then returns 10 bytes.
In program B each allocates its result of 1 MiB, and returns when all have done so. Until the last start, the worker observes the same in
both. docs/workflows.md promises 2,048 "handlers that execute at once", and that "a step may block or compute for as long as it needs", so
it must start all of A. It then has started all of B, whose 300 MiB exist before any code of the SDK runs again. That exceeds HANDLER-9's
"an eighth of its heap" on any heap below 2,400 MiB. A bound needs a declared result size, which would be a new feature.

**Fix.** Where the two conflict, the worker now keeps the memory bound. `ResultBudget` admits a step only if the expected results of all running steps fit in a
quarter of the heap, with 1 MiB for a name that has no result yet. The rate for memory is deleted. Single runs on two cores, with steps that return 1 MiB at one instant:

| Heap | Runs | Before | Now |
|---|---|---|---|
| 256 MB | 300 | | 48 at once; done |
| 512 MB | 150 | Worker lost for silence, all steps repeated | |
| 512 MB | 300 | Out of memory | 96 at once; done |
| 2 GB | 600 | | 384 at once; done |

Half of the heap was not tried, since 150 results had already failed. G1 gives such an array two regions, and the worker holds the value, its encoding and a decoded copy.

**A quarter was too much.** On more cores, more results are encoded at once, and a result of 1 MiB occupied about 6 MB of G1's regions in the sample below.
CI then failed `ResourceLimitsTest.stepResultsThatExceedTheHeapOfAWorkerAreRecorded`, and `unreadEventsThatExceedTheHeapOfAWorkerAreRead`, whose worker also takes the runs that
the first test leaves. Single runs of both with a heap of 128 MB, on six cores of a shared machine:

| Budget | Steps at once | Result |
|---|---|---|
| A quarter | 24 | Out of memory |
| An eighth | 12 | Done, with evacuation failures and two full collections, after which up to 86 MB were live |
| A sixteenth | 6 | Done, without a full collection |

The budget is now a sixteenth, like the reservations for results of known size, and like the steps that 0.4.0 started at once. A lock around the encoding
would allow more steps, but one codec that blocks would stop all of them. It was not built. Fewer copies of a payload would also allow more.

**Cost.** Until the first step of a name has returned, a worker runs 48 of them for each GiB of heap, however long they last. Program A above needs a heap of 6.3 GiB, or a
result that is `void`, a primitive or an enum. 3,000 runs that waited behind such steps took 0.2 cores of the worker and of the node, since their tasks go back and forth.

**Still open.** After 20 small results of the same name, the 300 large ones exhausted 512 MB, and the fix does not act on them. Reserving 1 MiB for every step with a string
would limit all such steps for good. Holding a result by a soft reference until it is encoded would avoid the crash, but repeat steps on a healthy worker. Neither was built.
One step or parallel group of each name can always run, so a single very wide group, or hundreds of distinct names, can also exceed the budget.

**Tests.** `StepPacerTest.runningStepsOfUnknownResultSizeFitInTheMemoryBudget` and `stepNamesShareTheMemoryBudget`.
`stepsWhoseResultsMayTurnLargeFitInTheMemoryBudget` is expected to fail.
