# After a restore, a child whose ID has a random UUID got new idempotency keys

**Found by:** An independent tester, a model, while release 0.5.0 was prepared.

**How it showed:** A run drew a UUID after the backup, and named a child by it. The restored run drew another, so the child's step had another key.

**Cause:** A random value was stable only once its marker was in the history.

**Fix:** `RandomValues` derives a new value from the run's instance, its generation and the number of earlier draws, and still records it. The position in the history was rejected as that number,
because failed attempts of steps move it. The record of a scope has the count. After a record without one, values also derive from its position, so none repeats.

**Test:** `RestoredRandomValueTest`, `ScopeReplayTest.runDrawsTheSameDistinctUuidsWhateverItsWorkerAndItsFailedAttempts`.

**Cost:** The values came from `SecureRandom`, and are now no secrets: the instance ID is a hash of the run ID and the start time, and every reader sees it. For that reason the bug was first left open.
Keeping both properties needs a secret seed in each run from its start, which children inherit; that was not built. The record of a scope has three more bytes.
Values that a worker of 0.4.0 drew after the backup cannot be repeated.
