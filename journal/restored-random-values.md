# Random values that survive a restore

## Problem

A restored run must draw the values that it drew after the backup, or [its children get new idempotency keys](bugs/operator-07-restored-child-with-uuid-gets-new-keys.md).
Programs also use `randomUuid()` as a token, so nobody may be able to guess it. And runs that draw nothing should pay nothing.

## Where the secret lives

| Option | Result |
|---|---|
| None: derive from the instance ID | Built in 4d0bd726, undone in b065ddfe. Every reader of the run could compute the values |
| The worker records a seed with its first commit | Not built. A run that has no commit in the backup, and every child that starts after it, has none |
| A seed in each run's record, which children inherit | Not built. Each start would log 16 random bytes, and each record and archive entry would store them |
| A secret for each partition | Not built. A child starts in another partition, and a restored cluster has other partitions |
| **A secret of the cluster, in its settings** | Chosen. Settings already reach each partition's policy and each manifest, and a restore already merges them |

The leader gives each task `SHA-256(secret, instance ID, run ID)`, cut to 16 bytes. The run ID is part of it because instance IDs are no cryptographic hash: a worker
that chooses the IDs of its children could otherwise get the seed of another run. Workers do not get the secret itself, since a token with a prefix would then predict all runs.

The settings are part of the map, which every client receives. `ClientSession` and the controller's log remove the secret, only the admin routes of backups show it,
and the CLI does not print it. My first plan drew it from the node's generator. That is a `SplittableRandom`, whose state follows from any token in the map, so the environment has a second generator.
I also first let the controller add the secret to a new cluster. It waits for seconds before its first change, so the first backups had none. The founding map now has it.

## Which draw is which

A value derives from the seed, the generation and the number of earlier draws. The position in the history would change with the failed attempts of steps.
A replay skips scopes, so their records hold the count. After a record without one, from a worker of 0.4.0 or a task without a seed, the count restarts at that record's position.
The first attempt kept the old count there, and repeated values.

## Resets

At first a value derived from the task's generation, which counts resets. So [a resume after the backup changed all later values](bugs/backup-resume-changes-random-values.md).

| Option | Result |
|---|---|
| Ignore resets, as the keys of steps do | Not built. 0.4.0 promises new values after a reset. A discarded UUID would return, perhaps for another purpose or as the ID of a child that exists |
| Derive from the number of the last reset that discarded a draw | Not built. That number also counts earlier resumes, which a restored run need not repeat |
| Change only the discarded draws | Not built. The node does not know their indexes, and a run would store a range for each reset |
| **Count the resets of the generation that discard a draw, and derive the seed from the count** | Chosen. Other resets change nothing, and neither does any reset of an earlier generation |

One case remains, and no rule that gives new values can remove it. After the backup, a run draws `a`, a reset discards it, and the run draws `b`. The restored run has the same state as the original
before `a`, so it draws `a`. It gets `b` only if the operator repeats the reset. `RestoredRandomValueTest.restoredRunDrawsTheValuesThatFollowedALaterReset` is expected to fail.

A fork keeps the secret, so it draws the values of its original, as it uses the same idempotency keys.

## Cost

Each task costs the leader one SHA-256 block, which took 0.20 to 0.27 µs of CPU in a loop on a shared machine, and has 19 more bytes. Each record of a scope has 3 more. Only the record of a run whose reset has discarded a draw grows, by 3 bytes.
