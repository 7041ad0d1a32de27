# A restored backup of 0.1.0 silently gets the new cluster's shorter retention

Found by an independent tester, a model, at d0a03e6.

Status: fixed. From 0.4.0, `restore` refuses such a backup without its settings. See [old binaries](../old-binaries.md). The expected failures that this note names are gone.

## Promise

BACKUP-6: retention counts "with the longer of the backup's and the new cluster's periods"
(docs/backup.md, Consistency). P2 holds only within that period. No document excepts a backup of 0.1.0,
although that release's own page said that the new cluster's settings apply.

## How it showed

A 0.1.0 cluster with `--run-retention 1h` has 20 closed runs. Its backup is restored into a cluster with
5 s. A minute after the runs closed, the senders repeat their sends with start.

```sh
MAILRUN_HOME=$PWD MAILRUN_OLD_HOME=7311692_CHECKOUT BASE_PORT=21000 \
  journal/reproductions/restore-drops-first-release-retention.py
```

| Backup taken | Runs | Run retention afterwards | Repeated sends |
|---|---|---|---|
| Under 0.1.0 | 2 of 2 | 5 s | 20 of 20 accepted, and their runs started again |
| After the upgrade (`CONTROL=1`) | 1 of 1 | 1 h | 20 duplicates |

`restore` succeeds and prints no warning. With real values, a source with 90 days gave a target with the
default of 30.

## Cause

Settings enter the cluster map at state machine version 2. The manifest of a version 1 backup has none,
so `RestoreCommand.raiseSettings` finds nothing to raise. From reading, the same holds for the quota, and
for a backup that a later release takes while a 0.1.0 node remains.

## Why it is open

The file does not hold the values, and its runs give only a lower bound, so no restore can apply them. Two
alternatives were rejected without an implementation. Refusing the file until the operator confirms the settings
breaks every documented restore of such a backup. Raising the retention to its maximum keeps payloads for longer than
either cluster allows. `restore` now prints the limit, and docs/backup.md states it. That is no fix.

Two clusters of 0.1.0 with the same runs, and retentions of 5 s and 1 h, need different answers to a repeated send with start
a minute later. Neither manifest has settings, and `IndistinguishableHistoriesTest.backupsOfClustersWithDifferentSettings`
shows equal rows for different run retentions and quotas, given one history retention that has not ended.

## Test

`CompatibilityTest.restoreOfTheFirstReleaseKeepsItsRetention` is expected to fail.
