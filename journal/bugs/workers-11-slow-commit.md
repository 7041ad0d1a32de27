# A commit that took over 2.5 s to transmit parked its run

Found by an independent tester, a model, at ea95f00. Promise: STEP-3, STEP-4, HANDLER-4.

Status: fixed

## How it showed

At 2 Mbit/s, a step with a result of 1 MB ran 7 times, and its run was parked as one that kills workers.

## Cause

Only a complete frame counted as a sign of life, and heartbeats wait behind the commit. The node also stopped
reading from a worker whose tasks were backed up. Peer links had the same rule, with 2 s and frames of 1 MiB.

## Fix

`ConnectionHandler.onPartialFrame` reports the bytes of an incomplete frame. Sessions, clients and peers count
them, and the receiver sends empty frames meanwhile. The node keeps reading from a worker. Before the hello,
only whole frames count.

## Test

`ClientSessionTest.workerIsAnsweredAndNotTimedOutWhileItsFrameArrivesSlowly`,
`heartbeatsOfAWorkerAreReadWhileItsOutputIsBackedUp`, `NettyNetworkTest.reportsTheBytesOfAnIncompleteFrame`
and `ConnectionMessengerTest.frameThatTakesLongerThanTheSilenceTimeoutKeepsItsConnection` failed without the
fix. The tester's script exits with 0.

## Cost

None.
