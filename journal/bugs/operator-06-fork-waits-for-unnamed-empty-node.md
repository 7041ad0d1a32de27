# A fork with default node names never served if a node started empty

**Found by:** An independent tester, a model, while release 0.5.0 was prepared.

**How it showed:** Every request got 503, and the other nodes waited for the empty one.

**Cause:** The default name is the peer address. A fork replaced the address and kept the name, and an empty node takes an ID only if both match.

**Fix:** A fork replaces a name that equals the old peer address. A fork of 0.4.0 that waits needs `--name OLD_HOST:OLD_PEER_PORT` on the empty node.

**Test:** `ForkIdentityTest.emptyNodeWithADefaultNameTakesItsIdInAFork`.

**Cost:** Such nodes have another name after a fork.
