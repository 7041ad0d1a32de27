# After a restore, a child whose ID has a random UUID gets new idempotency keys

Found by an independent tester, a model, at d1846202.

Status: open; one fix was tried and undone

## How it showed

A run drew a UUID after the backup, and named a child by it. The restored run drew another, so the child's step had another key.

## Cause

A random value is stable only once its marker is in the history.

## The fix that was undone

4d0bd726 derived each value from the run's instance, its generation and the number of earlier draws. It had two faults:

- The instance ID is a hash of the run ID and the start time, so anyone who knows both could compute a UUID that an existing program
  uses as a token. That harms plain use, while the bug needs a restore.
- Its tester got the same UUID twice in one run, in 10 of 10 runs, from a new worker beside a node of 0.4.0. A replay that skips a scope
  did not know the draws inside it.

## What is left to try

A secret of the cluster, which backups carry and clients never get. The leader gives each task a keyed hash of the run's instance, and the
SDK derives its values from that, or uses `SecureRandom` without one. The count of draws must then be part of a scope's record.

## Test

`RestoredRandomValueTest`, expected to fail.
