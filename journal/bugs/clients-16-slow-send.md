# A large send on a slow link always ended unknown

Found by an independent tester, a model, at ea95f00. Promise: LIMIT-1, CLIENT-6.

Status: fixed

## How it showed

At 200 kB/s, each attempt to send 1 MiB was abandoned after at most 4 s.

## Cause

The client's ping waited behind the frame, and the node sent nothing until that was complete.

## Fix

That of [slow commits](workers-11-slow-commit.md): the node sends an empty frame every 200 ms while bytes
arrive.

## Test

`ClientSessionTest.workerIsAnsweredAndNotTimedOutWhileItsFrameArrivesSlowly` failed without the fix. The
tester's script exits with 0.

## Cost

None.
