# A step repeated when a node led again before a worker had reconnected

Found by the simulator, in about one `steps` seed of 10,000, and in seed 512728 at ea95f00. Promise: STEP-3. Status:
fixed

**How it showed.** A node returned from a power loss and led again. A healthy worker's running step started on another
worker.

**Cause.** A new leader held earlier runs only until the attached workers had reported their tasks. One worker's
connection still hung.

**Fix.** Since e02860d, [the log lists the workers that may hold a task](../task-lifecycle.md#steps-across-leader-changes),
and the leader waits for those.

**Cost.** One entry before a worker's first task of a workflow in a partition.

**Test.** `DispatcherTest.holdLastsWhileAHolderCanBeConnecting` and `holdEndsOnceEveryHolderHasReported`, from the same
commit. Seed 512728 passes at d1b54075. Its failure was not traced, and a seed draws other faults on another commit.
