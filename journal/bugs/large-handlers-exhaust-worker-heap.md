# Handlers that grow while they execute exhausted a worker's heap

Found by an independent tester, a model, at 2c9687ad0. Promises: the worker's memory bound, and that one run's crashes do not hold up others.

Status: fixed

**How it showed.** Without a fault, and again after each restart:

| Load | Heap | Before | Now, one run each on a busy machine |
|---|---|---|---|
| 20 parents with 300 child results of 100 KB, in Java | 512 MB | 10 exits in 120 s, no run completed | No exit, all completed |
| The same in Python | 512 MB | 13 exits | No exit, all completed |
| 250 Python loops with a state of 1 MB | 256 MB | 6 exits in 75 s | No exit, all completed |
| Three runs that each reply to 1,000 events with 200 KB | 512 MB | An exit | No exit, all completed |

**Cause.** Credits charged only the task as it was delivered. Later pages, outcomes, buffered replies and the values of a host's calls were charged nowhere.

**Fix.** `HandlerMemory` charges them. A handler is checked before each resumption, and when it buffers a reply or the sidecar takes a large value. A refused handler waits, or
records its finished steps and unwinds. Replies that fill a commit are committed before the next. The size of a cached handler includes the host's values.

| Option | Verdict |
|---|---|
| Charge the budget of the credits | Not built. One large run in a long step would stop all tasks |
| No handler grows while the total is over the budget | Not built. All would stop halfway, and start again together |
| **Only earlier large handlers count against each, and the first is exempt** | Chosen. As many finish as fit, and a run that is larger than the budget still executes. [Later](small-handlers-starve-large-one.md) the first that does not fit became exempt |
| A refused task that comes back executes until it is refused again | The first version. Only 218 of the 250 loops completed in 75 s, since Python kept encoding states in vain. The worker now remembers the size |

**Tests.** `ThreadedWorkerTest.handlerThatAccumulatesTooMuchBesideAnEarlierOneIsReleased`, `handlerThatIsRefusedMemoryRecordsItsStepAndContinuesLater` and `repliesThatFillACommitAreCommittedBeforeTheNext`.

**Cost.** The worker cannot see what a handler keeps, so all that it has read counts. Runs with large histories and long steps are therefore less concurrent than their real memory would allow.
Later handlers that are already in a step do not count against earlier ones, so the total can exceed the budget by a factor of about ln n for n large handlers.
One run that alone needs more than the heap still ends its worker.
