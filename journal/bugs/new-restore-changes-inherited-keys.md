# A restored backup of the second release gives steps new idempotency keys

Found by an independent tester, a model, at b5529c9.

Status: fixed. For the cases at the end, a backup of 0.1.0 needs `--accept-new-keys`, and its workers are [refused](../old-binaries.md). A later backup with runs of those workers [needs that option too](../ambiguous-old-data.md#a-restored-run-without-a-history).

## Promise

BACKUP-5 and STEP-2: a step that runs again after a restore has the same idempotency key, and so do the
steps of a child that a restored run starts again (docs/backup.md, Consistency). None of the exceptions
there applies: all nodes and workers had left 0.1.0 before the backup.

## How it showed

Two runs begin under 0.1.0 and wait for an event. Nodes and workers are upgraded to the second release,
which takes a backup. The event then arrives: one run starts a child, the other continues as new, and
both execute the steps `quote` and `charge`. The backup is restored, and the event is repeated.

```sh
MAILRUN_HOME=$PWD MAILRUN_OLD_HOME=7311692_CHECKOUT MAILRUN_SECOND_HOME=EA95F00_CHECKOUT \
  BASE_PORT=21000 journal/reproductions/restore-changes-inherited-keys.py
```

| Restored with | Runs | Keys of `charge`, begun under 0.1.0 | Begun under the second release |
|---|---|---|---|
| This release | 2 of 2 | 2 in the child, 2 in the next generation | 1 in each |
| The second release (`CONTROL=1`) | 1 of 1 | 1 in each | 1 in each |

The payment provider sees a new key, so the customer is charged twice. No fault is needed. The backup
that an operator takes just before the upgrade to this release is such a backup.

## Cause

Versions 2 and 3 choose different key schemes for the descendants of a run with position keys.

| Descendant | Version 2 | Version 3 |
|---|---|---|
| Child, follow-up run, target of a re-send | `OCCURRENCE`, chosen by the first worker | `INHERITED_POSITION`: `KeySchemes.setInheritedScheme` passes `allowsOccurrence(sender)`, which is false |
| Next generation | `OCCURRENCE` | `INHERITED_POSITION`, by `inheritsPositionKeys` (`generation > 0`) or `recordContinueAsNew` |

`BuildLedger.setBackupVersion` makes up for this only for restored runs without a history in their first
generation. Follow-up runs and re-sends are from reading, and were not run.

## Fix

A run from before version 3 goes on as its last version did. After version 2, by an upgrade or a restore, its
descendants select occurrence keys. After version 1, they inherit position keys. `PartitionMetadata.skipped_version_2`
tells the two apart, and a backup of version 3 writes that decision into the records.

A backup of version 1 cannot know that its source went on to version 2. Restoring it with this release gives
position keys to the descendants that the source executed with occurrence keys.

`KeySchemeRestoreTest.descendantsOfARunOfTheFirstReleaseKeepTheSchemeOfItsLastVersion` failed without the fix. The script exits with 0.

**Still open.** Expected to fail: `KeySchemeRestoreTest.childKeepsItsSchemeIfTheSourcePassedVersion2AfterTheBackup`.

No fix is possible. Two clusters have the same history up to a backup under 0.1.0, so their files are equal. One is then
upgraded to the second release, whose child charges with occurrence keys. The other stays on 0.1.0, whose child charges with
position keys. A restore has only the file, and must repeat different keys.

Two more cases of docs/backup.md break BACKUP-5. Both tests in `KeySchemeRestoreTest` are expected to fail, and no restore can pass them.

- `childThatVersion1StartsAfterTheBackupKeepsItsInstanceId`: version 1 does not derive a child's instance ID from its parent's, so the
  file does not determine it.
- `runThatAReturnedWorkerOfTheFirstReleaseBeginsKeepsItsScheme`: the file equals that of `backupOfANewCluster`, which needs occurrence keys.
  Giving such a run to no 0.1.0 worker would avoid the case, but stop a workflow that has only those (UPGRADE-1).
