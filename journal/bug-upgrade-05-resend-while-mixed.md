# An upgraded node refused re-sends while the cluster was mixed

Found by an independent tester, a model, at ea95f00. Promise: UPGRADE-1.

Status: fixed

## How it showed

Beside two nodes of 0.1.0, an upgraded node answered 8 of 8 re-sends of dead letters with 400 or 503.

## Cause

It always submitted `ResendDeadLetter`, which needs state machine version 2.

## Fix

While the cluster map has version 1, the HTTP route sends the event under its own reference ID and then
acknowledges it, as 0.1.0 does. A request that is [repeated after the
upgrade](bug-upgrade-09-resend-stored-twice.md) finds that event.

## Test

`Version1ResendTest` failed without the fix. The tester's script exits with 0.

## Cost

Until the switch, re-sends have the guarantees of 0.1.0: two requests can move one dead letter to two runs.

**Still open.** Expected to fail: `Version1ResendTest.letterWhoseAcknowledgementFailedGoesToNoSecondRun`.
