# A snapshot from a node's last second lost acknowledged sends

Found by the simulator (`storm` 5556) before 0.4.0, which narrowed the fault instead of fixing it. Listed as K3 at d1846202.

## How it showed

A replica is cut off. The other two commit a send from an HTTP sender. One of them loses power within 0.5 s of the cut, and returns on a snapshot from
before the send, beside the lagging replica. They elect a leader without the send.

## Cause

The state file was synced with a commit only after a voter had been silent for 0.3 to 0.5 s. A power loss before that erased the only mark that revealed the rollback.

## Fix

An entry is committed once every voter has it in its log, or a quorum has also synced its state files. The detection of silence and its constant are gone.
[The design](../restored-disks-by-default.md#a-commit-and-its-mark) has the options and the measurements.

## Test

`DiskVerificationTest.stateFileRevealsASnapshotOfAnyAgeWhileAVoterReceivesNoMarks` with no silence, `commitWaitsForAllVotersOrForTheStateFilesOfAQuorum`,
`stateFileRevealsAnOnlyVoterThatLacksItsLastCommit`, and the case of `RandomizedSafetyTest` that rolls back logged writes. `FaultSchedule.switchQuorum` follows any answer again.

## Cost

Only with `state-dir` on another disk: that disk is synced continuously under load, and a follower answers twice. A leader of 0.4.0 ignores the first answer,
so its commits wait for the second fsync during a rolling upgrade.
