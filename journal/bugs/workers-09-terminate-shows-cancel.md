# A terminated run showed `cancelRequested`

Found by an independent tester, a model, at ea95f00. Promise: READ-7.

Status: fixed

## How it showed

A run that was terminated in a wait showed `cancelRequested: true`, although nobody had cancelled it.

## Cause

The termination resolves the wait as cancelled, which recorded a delivered cancellation.

## Fix

From version 3, a termination leaves the run's cancellation as it was.

## Test

`CloseTest.terminationInAWaitIsNoRequestToCancel` failed without the fix. The tester's script exits with 0.

## Cost

None.
