# At-most-once steps of an unavailable partition take a worker's handlers

Found by an independent tester, a model, at 8edfeafe. Promise: HANDLER-8, HANDLER-10.

Status: fixed

**How it showed.** A worker has a backlog of runs with one at-most-once step. Two of five nodes are paused or killed, so
that some partitions lose their majority. The worker then executes the runs of the other partitions slowly, or not at all.

**Runs.** `journal/reproductions/announced-steps-block-worker.py` observes 30 s. Each row is one run. The number of
lost handlers depends on the moment of the fault, so one run that passes proves little.

| `maxConcurrentTasks` | Workflows | Signal | Steps a second after the fault |
|---|---|---|---|
| 8 | 2 | Stop | 0. Of 63 sampled runs with a majority, 55 stayed open |
| 8 | 2 | Stop | 36 |
| 8 | 1 | Stop | 16 |
| 8 | 1 | Kill | 18 |
| 2 | 2 | Stop | 0 |
| 2 | 2 | Stop | 16 |
| 2 | 2 | Kill | 0 |
| 1 | 1 | Kill | 0 |
| 8, ordinary steps (control) | 2 | Stop | 75 |
| 8, ordinary steps (control) | 1 | Stop | 119 |
| 1, ordinary steps (control) | 2 | Stop | 15 |

At ea95f00 the worker stopped too, in both of two runs, with 4 and 8 handlers. It has no `handlerHolders`, so the cause differs.

**Cause.** Since fcd86e3e, `HandlerScheduler.onHandlerStopped` keeps the handler of a task from the decision that announces
a step. Without a majority that commit gets no answer, and `TaskReclaimer` has no timeout. A leader that has lost its
followers goes on delivering tasks until it notices, and each of them takes another handler.

**Fix.** A task in the reclaimer frees a handler that it has kept idle for 500 ms. After the reclaim it takes the next
free handler, and it is never released as overdue.

**Test.** `CreditTest.announcedStepsWithoutALeaderFreeTheirHandlers` failed without the fix, and `HandlerSchedulerTest` checks
the order. The script passed 3 of 3 runs: 8 handlers with each signal, at about 80 steps a second, and 1 handler with a kill.

**Cost.** Such a step may wait for a handler, until it is [withdrawn](new-announced-step-waits-behind-long-steps.md).
