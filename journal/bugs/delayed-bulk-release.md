# A delayed batch of a bulk release undid a later hold

Found by an independent tester, a model, at d1846202 (a new find). Promise: WAIT-11.

Status: fixed

## How it showed

A node was paused with batches in its sockets. The command repeated them elsewhere and exited with 0. After a later hold the node resumed, and 8 of 60 held runs timed out.

## Cause

Each HTTP attempt got a new request token from its node, so the run could not recognize the old attempt.

## Fix

The token derives from the `Idempotency-Key` header, which the CLI and the console keep for all attempts of a batch. A field in the body would be refused by a node of 0.4.0. A deadline in the request would cover more commands, but needs the clock of the caller. A command that exits with 4 can still take effect later, as that status says.

The same routes, and `acknowledge`, ignored their body, so `{"dryRun": true}` took effect. They now refuse it.

## Test

`RunActionRoutesTest`, `AttemptsInDoubtTest.bulkOperationKeepsTheDoubt`.

## Cost

None.
