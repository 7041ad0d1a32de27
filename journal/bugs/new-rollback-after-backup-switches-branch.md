# A rollback after a backup makes a restored run execute both branches

Found by an independent tester, a model, at 169e53f9. ea95f00 has it too, and 8bf1b795 does not.

Status: an assumption of a restore from 0.4.0 on. The second case is fixed by [certain or chosen versions](../restored-versions.md)

**Promise.** No run executes both branches of a change (DEPLOY-3), and a restored step keeps its idempotency key (BACKUP-5).

**How it showed.** A run is runnable in a backup, whose only active build has a `getVersion` call. After the backup, a build without
that call starts the old branch. The first build serves the restored cluster, and executes the new branch.
`reproductions/rollback-after-backup-switches-branch.py` shows it.

**Control.** If the backup is taken after the old branch has started, the restored run repeats that branch.

**Cause.** `BuildLedger.findEarlierBuilds` assumes that only the backup's builds executed the run after the backup. That is the cost of the fix of
[the opposite case](new-restore-selects-obsolete-branch.md), which needs no deploy.

**No rule fixes both.** The backup and the restoring build are equal in the two cases, and only what followed the backup differs.
Restore with the build that ran last.

**A second case.** Another tester, a model, showed it at 99ac4f21 for a source with `getVersion(change, 2)` and a restoring build with
`getVersion(change, 1)`, because a backup's change IDs carry no version. Exporting the versions was not tried.

**Test.** `RestoredVersionChoiceTest.rollbackAfterTheBackupIsInvisibleToTheBuildOfTheBackup` shows the documented behaviour.
