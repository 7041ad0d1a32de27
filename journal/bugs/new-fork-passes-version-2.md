# A fork of 0.1.0 directories passes through version 2, so a restore changes idempotency keys

Found by an independent tester, a model, at c182902c.

Status: fixed

## Promise

BACKUP-5 and STEP-2: a step that runs again after a restore has the same idempotency key. docs/backup.md excepts
a backup of 0.1.0 whose cluster later "ran the second release". Here no process runs that release. CHANGELOG.md:
runs that this release "takes over directly from 0.1.0, and their descendants, keep idempotency keys by position".

## How it showed

Two runs wait in a cluster of 0.1.0, which is backed up and stopped. The operator moves it with `mailrun fork`, which
0.1.0 lacks, and starts it with this release. One run then starts a child, the other continues as new, and both charge.
The backup is restored, and the events are repeated. No fault is needed.

```sh
MAILRUN_HOME=$PWD MAILRUN_OLD_HOME=7311692_CHECKOUT BASE_PORT=21000 journal/reproductions/fork-passes-version-2.py
```

| The cluster is | Runs | Keys of `charge` |
|---|---|---|
| Upgraded and moved | 2 of 2 | 2 in the child, 2 in the next generation |
| Only upgraded (`CONTROL=1`) | 1 of 1 | 1 in each |

## Cause

`SettingsEdits.holdTimeoutsOfCopy` raises the map to `MIN_STATE_MACHINE_VERSION`, which is 2. The partitions log that
version before the controller raises it to 3. `PartitionEngine.beginBatch` then leaves `skippedVersion2` false, and
`KeySchemes.followsVersion2` gives the descendants occurrence keys. The restore gives them position keys.

From reading, not run: the reverse also holds. If a cluster is upgraded directly, and its volume snapshots from 0.1.0 are
forked later, the steps that run again get other keys. A fork of 0.1.0 is therefore no faithful drill of the upgrade.

## Fix

All nodes of a fork run the release that forked it, so the map gets that release's state machine version.

## Test

`CompatibilityTest.forkPassesNoIntermediateVersion` failed without the fix. The script exits with 0. It now also waits for
the cluster's settings, which a fork of 0.1.0 gets from its first controller: the version no longer shows that moment.
