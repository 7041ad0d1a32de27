# A revoked token was reported as unavailability

Found by an independent tester, a model, at ea95f00. Promise: CLIENT-4.

Status: fixed

## How it showed

After its token was revoked, each send of a connected client waited 15 s and returned the retryable
`UNAVAILABLE`.

## Cause

A refused hello failed only operations that had no cluster map yet.

## Fix

`ConnectionPool` keeps each node's denial. A route's waiting operations fail with it once no replica has a
connection or is making one.

## Test

`ClusterClientTest.reportsATokenThatIsRevokedLaterAndRecoversOnceItIsValid`. It failed without the fix. The
tester's script exits with 0.

## Cost

None.
