# An upgraded node refused re-sends while the cluster was mixed

Found by an independent tester, a model, at ea95f00. Promise: UPGRADE-1.

Status: fixed. From 0.4.0, nodes refuse the programs of 0.1.0 and 0.2.0. See [old binaries](../old-binaries.md). The expected failures that this note names are gone.

## How it showed

Beside two nodes of 0.1.0, an upgraded node answered 8 of 8 re-sends of dead letters with 400 or 503.

## Cause

It always submitted `ResendDeadLetter`, which needs state machine version 2.

## Fix

While the cluster map has version 1, the HTTP route sends the event under its own reference ID and then
acknowledges it, as 0.1.0 does. A request that is [repeated after the
upgrade](upgrade-09-resend-stored-twice.md) finds that event.

## Test

`Version1ResendTest` failed without the fix. The tester's script exits with 0.

## Cost

Until the switch, re-sends have the guarantees of 0.1.0: two requests can move one dead letter to two runs.

**Still open.** Expected to fail: `Version1ResendTest.letterWhoseAcknowledgementFailedGoesToNoSecondRun`.

No fix is possible while a node runs 0.1.0. In one history that node re-sends a letter to run A and dies before the
acknowledgement. In another, a client sends an equal event to A. Both put the same `SendEvent` into A's log, and nothing into
the source's. A re-send to B must be refused after the first, and delivered after the second. The only mark that version 1
can put on a letter is the final acknowledgement, so an upgraded node that set it first would lose the letter if it then died.
