# A witness directory does not reveal a snapshot from before the upgrade

Found by an independent tester, a model, at 30cd3c5.

Status: fixed

## Promise

P1 and P8. docs/replication.md (Undetectable faults) says that a witness directory reveals a rollback without a
new mount ID, and names "a snapshot that an earlier release wrote" as such a case.

## How it showed

Three nodes of ea95f00 are upgraded one at a time, and get `--witness-dir`. One node's volume has a snapshot from
just before its upgrade. It acknowledges 20 sends while another node is down. Its volume is then restored, and its
witness directory is left current. With the lagging node it forms a majority at once, and logs no warning.

```sh
MAILRUN_HOME=$PWD MAILRUN_SECOND_HOME=../ea95f00 BASE_PORT=21000 journal/reproductions/witness-ignores-other-log.py
```

| Restored state | Runs | Result |
|---|---|---|
| Snapshot from before the upgrade | 4 of 4 | Reads lack 20 of 20 acknowledged sends |
| None (`CONTROL=1`) | 1 of 1 | All present |
| Snapshot from after the upgrade (`CONTROL=2`) | 1 of 1 | The node warns and waits; all present |

In two of those runs the third node then returned with the sends, and the cluster stopped serving. In the one whose
logs were kept, the other two nodes had exited with a `DivergenceException`.

## Cause

`HostRecovery.findWitnessedEnd` returns null if the witness has another log ID than the WAL, as if there were no
witness. The old snapshot has no log ID, and no mount ID either, so its origin is `ORIGINAL` and it is trusted.
Recovery then overwrites the witness, which deletes the evidence.

From reading, the same check ignores any snapshot from before the setting was added, before a refill or before a
detected loss, since each starts a new log ID. Those become unverified instead of lost, so case 1 of the
undetectable faults applies to them although a witness directory exists.

## Fix

The node record lists the last 64 IDs that the log or its witness directory had before. A witness with an ID that
is neither current nor listed has seen a later log, so every replica is lost. One with a listed ID is merely
outdated, by a crash during a start or by starts without the setting. A fork and an empty directory are exempt.

## Test

`StaleDiskTest.witnessDirectoryRevealsAVolumeFromBeforeItWasSet` failed without the fix. The script exits with 0.

## Cost

A witness directory of another node, or one that is kept across a return to an earlier release, makes the
replicas lost until they are refilled or recovered.
