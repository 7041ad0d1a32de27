# A second fork with other node IDs pruned the backups of the first

**Found by:** an independent tester, a model, in the fix of backup-03.

**Cause:** `ForkTokens.checkOwner` compared only the node IDs that both the manifest and the map have. A fork also began to back up before its map had any token.

**Fix:** If both have tokens, they must share one. A forked node coordinates no backup until the map has a token.

**Test:** `ForkTokensTest.otherForkIsRefusedEvenIfItsNodeIdsDiffer`.

**Open:** A second fork that has itself replaced all its forked nodes has no token left, and is accepted unless a node ID conflicts. That needs a token of the whole fork in the map.
