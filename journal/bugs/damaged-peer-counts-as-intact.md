# A peer with known damage counts as intact, so a node discards its store

Found by the tester of a fix, a model, on the code of 0.5.0. It was a regression of 62e1df1e. Promise: a node discards an unreadable file only while all other voters are intact.

Status: fixed

## How it showed

One node was down with an unreadable file, and another served with an unreadable archive block that it knew of. The first moved its store aside. The second read that block for the refill and stopped, so no partition had a majority.

## Cause

The answer to `list_replicas` ignored the damage that the scrub had found.

## Fix

Such a node reports no intact replica. A running node also asks its peers before it stops for a failed read. Otherwise two such nodes, or one beside nodes of 0.4.0, would stop in turn for ever.

## Test

`FormationTest.peerWithKnownDamageMakesNoNodeRedundant` and `ScrubServiceTest.failedReadStopsTheNodeOnlyOnceItsPeersAreIntact`.

## Cost

Two nodes of one group with unreadable blocks both keep serving, and neither is refilled without an operator.
