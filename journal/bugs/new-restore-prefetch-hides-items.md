# Just after a restore, a node missed stored items

Found by the simulator, in seed 79 of `version-2-restore`. Promise: P2.

Status: fixed

**How it showed.** A node stopped with "The store lacks item EXTERNAL_VALUE" at the first purge after a restore. In a unit test, the same order made a replica accept a repeated send as new. It has not been shown on real processes.

**Cause.** A prefetch discards what it has found absent if a checkpoint with its run was stored meanwhile. A restore wrote items without marking their run as changed, so items in a later checkpoint than the record stayed absent for one command.

**Fix.** `Restore.loadRow` marks the run as changed. The stored contents stay the same, so it needs no state machine version.

**Cost.** A restore writes a record again with each checkpoint that has its items.

**Test.** `RestoreTest.prefetchBeforeTheLastRowsAreStoredHidesNoItem`, which failed without the fix. Seeds 1 to 600 of the scenario pass.
