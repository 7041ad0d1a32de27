# A second fork with other node IDs pruned the backups of the first

**Found by:** an independent tester, a model, in the fix of backup-03.

**Cause:** `ForkTokens.checkOwner` compared only the node IDs that both the manifest and the map have. A fork also began to back up before its map had any token.

**Fix:** If both have tokens, they must share one. A forked node coordinates no backup until the map has a token.

**Test:** `ForkTokensTest.otherForkIsRefusedEvenIfItsNodeIdsDiffer`.

**The case that remained:** A second fork that had itself replaced all its forked nodes had no token left, and was accepted. The controller of a fork now chooses a random
`ClusterMap.fork_id`, which `mailrun fork` clears and each manifest records. The tokens of the nodes stay, for forks below state machine version 5 and for a controller recovery that loses the ID.
`ForkTokensTest.onlyTheOwnerIsAcceptedAfterBothForksHaveReplacedTheirNodes` and `ForkTest.forkOfAForkChoosesItsOwnForkId` test it. Manifests that a fork wrote below version 5 have no ID, so the tokens still decide for them.
