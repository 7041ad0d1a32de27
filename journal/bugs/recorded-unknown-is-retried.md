# A re-send that was recorded as unknown hung until its timeout

Found by an independent tester, a model, as a lead from reading the code. Promise: DEAD-7.

Status: fixed

## How it showed

In a unit test only. The client took the recorded answer for a lost leadership, and moved its route to another node.
A real leader repeats that answer until the request's timeout, and each time the client's other requests wait for a probe.

## Cause

One result code stood for a proposal of unknown fate, and for a delivery whose target may have been purged.

## Fix

The engine marks the second as `permanent`, and the client reports it at once.

## Test

`ClusterClientTest.recordedUnknownOfAResendIsReportedWithoutRetries` failed without the fix.
`DeliveryFenceTest.repeatedForcedResendDoesNotStartItsPurgedTargetAgain` checks the mark.

## Cost

One field in `CommandResult`. Only state machine version 3 records such an answer.
