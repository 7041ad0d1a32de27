# The tests of a peer's evidence pass without the code that they test

Found by an independent tester, a model, at 9c9ce26.

Status: fixed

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

## Fix

The four tests use `MemoryDisk.rollBackInPlace`, which keeps the mount ID, and assert that the node starts trusted.
`wronglyConfirmedRollbackHaltsTheNodeThatDiverged` checks that a diverged node stops. The simulator and `RandomFaultTest` still remount.

| Change | Tests that now fail |
|---|---|
| Ignore `isAwaitingWitness()` | All 4 cases of `slowHandshakes...`, and `memberOfAnotherGroup...` |
| Never call `onLoss` | `memberOfAnotherGroup...`, `peerRemembersTheMark...` and `restartsWithoutContact...` |
