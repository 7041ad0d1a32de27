# After a restore, a child whose ID has a random UUID got new idempotency keys

Found by an independent tester, a model, at d1846202.

Status: fixed at the second attempt

## How it showed

A run drew a UUID after the backup, and named a child by it. The restored run drew another, so the child's step had another key.

## Cause

A random value was stable only once its marker was in the history.

## The fix that was undone

4d0bd726 derived each value from the run's instance, its generation and the number of earlier draws. It had two faults:

- The instance ID is a hash of the run ID and the start time, so anyone who knows both could compute a UUID that an existing program
  uses as a token. That harms plain use, while the bug needs a restore.
- Its tester got the same UUID twice in one run, in 10 of 10 runs, from a new worker beside a node of 0.4.0. A replay that skips a scope
  did not know the draws inside it.

## Fix

The values derive from a secret of the cluster, which backups hold. See [the design](../restored-random-values.md).

## Test

`RestoredRandomValueTest` for the values, and `RestoredSecretTest` for the way of the secret through both kinds of backup.

## Cost

One SHA-256 block and 19 bytes for each task, and 3 bytes for each record of a scope. Whoever reads a backup can compute later values.
Values that were drawn after a backup of 0.4.0, or by a worker of 0.4.0, cannot be repeated.
