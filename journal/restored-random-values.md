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

A reset changes the generation, and so the values. A fork keeps the secret, so it draws the values of its original, as it uses the same idempotency keys.

## Cost

Each task costs the leader one SHA-256 block, which took 0.20 to 0.27 µs of CPU in a loop on a shared machine, and has 19 more bytes. Each record of a scope has 3 more. No run record grows.
