# The tests of a peer's evidence pass without the code that they test

Found by an independent tester, a model, at 9c9ce26.

Status: open

This is a gap in the tests, not a fault of the running system. Since cc0ab03, `MemoryDisk.copyBlocks` has a new mount ID,
so `RESTORED_BLOCKS` leaves a replica unverified. It then elects nobody, whatever its peers know. A rollback on the same
mount, such as `zfs rollback`, still depends on the peers and on the wait of 0.4 s.

| Change to `PeerLinks.admit` | Before cc0ab03 | At 9c9ce26 |
|---|---|---|
| Ignore `isAwaitingWitness()` | 5 cases of `RecoveryRuleTest` fail | No test of the `replication` module fails |
| Never call `onLoss` | Not run | 2 fail, but none of the four below |

`slowHandshakesDoNotUseUpTheWaitForAWitness`, `memberOfAnotherGroupRevealsARollback`,
`peerRemembersTheMarkAcrossItsOwnRestart` and `restartsWithoutContactDoNotEraseTheEvidence` pass with either change.
The simulator was not run with them. From reading, its restored volumes and those of `RandomFaultTest` get a new mount too.

## Proposed fix

Add a rollback that keeps the mount ID, and use it in these tests on nodes without a witness directory. Replace the
removed `rollbackInPlaceWithoutAWitnessHaltsTheNodeThatDiverged` in the same way: no test above the `raft` module now
checks that a diverged node stops.
