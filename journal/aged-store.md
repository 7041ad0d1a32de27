# The store on an aged cluster

## Problem

An aged `long` send wrote 13 KB over three replicas. On [twelve aged nodes](fleet-load.md#twelve-aged-nodes), each did 1,000 to 1,600 reads a second,
and the store's threads took more CPU than the event loop. The targets were 1 KB for each replica, and no read for a recently active run.

## Which segment to clean

Let the records of a stream become obsolete at the rate λ, and let its segments be cleaned at the age T, with the live fraction u = exp(-λT).
Each new byte then causes u / (1 - u) copies, and occupies the disk for T / (1 - u). For a given total space, the copies of all streams
are fewest where T ((1 - u) / (-u ln u) - 1) is the same for each. A segment's own age and live fraction give T and u, so nothing has to be stored.

For a nearly full segment that equals the earlier rule, T (1 - u) / (1 + u). For a nearly empty one it grows without limit, where the earlier rule stays below T.
So the earlier rule kept nearly empty segments of runs, and copied half-full segments of items in their place.
