# A parked run killed every restarted worker

Found by an independent tester, a model. Promise: HANDLER-5, HANDLER-8.

**How it showed.** A run whose step halts the JVM was parked after 7 halts, and then halted the worker at each of its restarts.

**Cause.** A build without an attached worker counted as new, so each restart, and each leader change, retried all parked runs at once.

**Fix.** That early retry skips a run that was parked for killing workers if the build has lost a task since the run became runnable. The build ledger is in the log, so this survives leader changes.

**Cost.** A fixed build that loses another task first gets such a run only at its periodic retry, or on `resume`.

**Test.** `DispatcherTest.restartedWorkerDoesNotGetTheParkedRunThatKilledIt`, which failed without the fix. The tester's script exits with 0.
