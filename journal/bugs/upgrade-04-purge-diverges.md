# Two releases applied one purge differently

Found by an independent tester, a model, at ea95f00. Promise: P1, UPGRADE-1.

Status: fixed

## How it showed

In a cluster of both releases, runs with 200 events under 200 names were purged, and their IDs were started
again. After a replica of 0.1.0 had executed that log and become the leader, 9 of 16 runs with acknowledged
sends were missing.

## Cause

`Mailbox.deleteAll` gave events and name queues a limit of 256 each, at every version. In 0.1.0 they share
one. The old replica needed a second purge, which the new leader never proposed, so it refused the start.

## Fix

Version 1 shares the limit again. Other changes that had altered version 2 after its release now need version
3, and so does any field of a command that the released schema lacks.

## Test

`ReleasedVersionsTest` applies seeded logs at versions 1 and 2, and compares results and rows with digests
that the releases recorded. It fails with separate limits. The tester's script exits with 0.

## Cost

None.
