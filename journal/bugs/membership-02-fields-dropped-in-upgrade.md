# A node of the previous release dropped fields of an acknowledged request

Found by an independent tester, a model, at d1846202 (membership/02; K10, K18, K42, K67). Promise: P1, UPGRADE-6.

Status: fixed

## How it showed

During a rolling upgrade from 0.3.0, starts with labels got 201 from a leader of 0.3.0, and had no labels afterwards. Headers vanished likewise.

## Cause

A node discards the unknown fields of a client's frame, so only a leader of the new release could refuse them. The client checked the
cluster's version for two features, keys and codec marks, each by a rule of its own.

## Fix

`FieldVersions` is now in the protocol module, and `Router` applies it to every attempt of a command or query while the cluster is below
version 5. The request is retried until its timeout. Programs of 0.3.0 are refused, which also ends K18, K42 and K67, and a partition below version 4
gets no entry or task from this release.

Deleted with them: `EarlierClients`, the marking of their sends, the version checks of `Proposer`, placement and time corrections, and snapshots for their receivers.

Two parts that looked like service for old programs had to stay, since stored data needs them:

- `VersionDependence`. After a full stop, a run of 0.3.0 may have lost a task, so its last event is decoded by the old rules. A new event
  can be that last event, and only its mark shows that no old worker saw it.
- The marks in `OutboxService`. After a full stop, a sender's partition can deliver before its own log has switched.

## Test

`ClusterClientTest.fieldThatAnEarlierNodeWouldDropWaitsForTheUpgrade`, `ClientSessionTest.programOfRelease3IsRefusedWithTheUpgradeStep`,
`ConnectionMessengerTest`, and `scripts/test-upgrade full-stop` with 0.3.0.

Tests of behaviour that only 0.3.0 could reach were deleted. Those that created data of version 3 through the present leader now write the log entries directly.

## Cost

An upgrade from 0.3.0 needs a full stop. Until a cluster has version 5, client and leader each walk the fields of every request.
