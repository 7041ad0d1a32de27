# A resume after the backup changed the random values of a restored run

**Found by:** an independent tester, a model, at 81079d5a. Promise: a restored run draws the values that it drew before.

**How it showed:** After a backup, a step failed, and a resume retried it. The run then started the child `booking-<UUID>`. Once restored, the step succeeded at once, and the run drew another UUID and booked under a second idempotency key.

**Cause:** `RandomValues` derived from the task's generation, which every reset and resume increments.

**Fix:** It derives from the run's generation. `DiscardedDraws` changes the seed only at a reset that discards a random value, and only until the generation ends. [The options](../restored-random-values.md#resets) include the case that no rule can cover.

**Test:** `RestoredRandomValueTest`, the two tests with a reset.

**Cost:** `ResetState.reseed_count`, from state machine version 5. Each task of a run that has it costs a second SHA-256 block.
