# A restored run takes the obsolete branch of a change

Found by an independent tester, a model, at 8bf1b795. ea95f00 does not have it.

Status: fixed in 0.4.0 by [certain or chosen versions](../restored-versions.md). The rest of this note describes 0.3.0

**Promise.** A run that has not passed a `getVersion` call records the latest version, and no run executes both branches (DEPLOY-2, DEPLOY-3).
After a restore, a step runs again with the same idempotency key (BACKUP-5).

**How it showed.** There is only one build, with `getVersion("carrier", 1)` after a wait. A backup captures a run between its event and its
next commit. The run then executes `ship-by-air`. In the restored cluster the same build gives it version 0, and it executes
`ship-by-road` under another key, so the order ships twice.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/restore-selects-obsolete-branch.py
```

It showed in 2 of 2 runs. It did not with a backup before the event (`CONTROL=1`), or at ea95f00, in one run each.
The script stops the worker during the backup. With a running worker and about 380 runs a second, 2 restored runs took the obsolete branch.

**Cause.** The fix of [the opposite case](new-restored-run-executes-both-branches.md). A restore raises `unknownUntil`, so
`BuildLedger.findEarlierBuilds` reports earlier builds without change IDs for every run that is runnable in the backup.
The record's `backup_builds` names the builds that may have had its task, but decides only `allows_decode_error`.

**Fix.** A restored run has no earlier builds if `backup_builds` and the later losses name the current build and no other.

**Test.** `BuildLedgerTest.restoredRunHasEarlierBuildsUnlessTheBackupNamesOnlyTheCurrentOne` failed without the fix. The script exits with 0,
and so does that of the opposite case.

**Still open.** A backup of version 1 or 2 names no build, and neither does one that is taken while no build is active. Either choice can be wrong
for it, and it keeps version 0. It was expected to fail: `BuildLedgerTest.restoredRunHasNoEarlierBuildsIfTheOnlyBuildWasInactive`.

**Second fix.** Another build with the same change got version 0 too. A backup now lists the changes that all its builds are known to have,
up to 2,048 characters in each runnable run. `BuildLedgerTest.restoredRunListsTheChangesThatAllBuildsOfTheBackupHave` failed without it.
