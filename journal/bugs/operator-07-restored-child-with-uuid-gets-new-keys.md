# After a restore, a child whose ID has a random UUID gets new idempotency keys

**Found by:** An independent tester, a model, while release 0.5.0 was prepared.

**How it showed:** A run drew a UUID after the backup, and named a child by it. The restored run drew another, so the child's step had another key.

**Cause:** A random value is stable only once its marker is in the history.

**Open.** Deriving the values from the instance ID would repeat them. But that ID is a hash of the run ID and the start time, and every reader sees it, whereas `randomUuid` comes from `SecureRandom` today
and may be in use as a secret. A fix needs a secret seed in each run from its start, which children derive from their parent's, and a count of draws in the records of scopes. That was not built.

**Test:** `RestoredRandomValueTest`, which is expected to fail.
