# Banned 0.1.0 nodes went on acknowledging

Found by an independent tester, a model, on ea95f00.

**Symptom.** Two banned nodes restarted with 0.1.0, formed a majority and acknowledged 8 sends that the cluster never had.

**Cause.** The ban was a handshake field that 0.1.0 does not know.

**Fix.** A member answers such a node's first replication batch with a group that has no slots, on which 0.1.0 exits.

Not built: a map with a higher state machine version. 0.1.0 stores and publishes any newer map, so it could spread to nodes that are not banned.

**Cost.** None. The old node logs `Invalid slot range` instead of the reason.

**Test.** `ConnectionMessengerTest.sendsABannedNodeOfTheFirstReleaseAGroupWithoutSlots`. The tester's script, with real 0.1.0 nodes: exit status 0; both nodes exited with 70.
