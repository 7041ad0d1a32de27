# A parked run killed every restarted worker

Found by an independent tester, a model. Promise: HANDLER-5, HANDLER-8.

**How it showed.** A run whose step halts the JVM was parked after 7 halts, and then halted the worker at each of its restarts.

**Cause.** A build without an attached worker counted as new, so each restart, and each leader change, retried all parked runs at once.

**Fix.** The record lists the builds whose workers died, and no worker of such a build gets the run while it is parked.
A first fix skipped only the early retry, by way of the build ledger. The periodic retry then still killed a worker every 10 to 16 minutes.

**Cost.** A cause that is removed without a new build, such as a small heap, needs a `resume`.

**Test.** `DispatcherTest.restartedWorkerDoesNotGetTheParkedRunThatKilledIt`, which failed without either fix, and the scenario `steps`. The tester's script exits with 0.
