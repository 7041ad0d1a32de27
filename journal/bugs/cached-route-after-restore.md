# A gateway that outlived a restore gave one payment to two holders

Found by an independent tester, a model, at d1846202 (a new find). Promise: KEY-7.

Status: fixed

## How it showed

After a restore at the same addresses, a retry through a gateway that had kept running was accepted by the next holder of the key.

## Cause

The gateway kept its cached route. A restored run repeats its claim with the same IDs, so the route looked valid, and skipped the reference IDs of the key.

## Fix

Every new cluster map clears the cache. That covers restores, forks and recoveries without listing them.

## Test

`SendSequencerTest.newMapEndsTheCachedRoutes`.

## Cost

One more lookup for each key after a change of the map.
