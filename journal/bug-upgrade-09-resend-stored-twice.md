# A re-send that was repeated across the upgrade was stored twice

Found by an independent tester, a model, at ea95f00. Promise: DEAD-7, P2.

Status: fixed

## How it showed

A node of 0.1.0 was killed during re-sends, and the requests were repeated after the upgrade. All 22 events
that were delivered but not acknowledged were stored again.

## Cause

0.1.0 sends under the original reference ID and acknowledges afterwards. Later releases derive another
reference ID.

## Fix

A run whose dead letters date from version 1 records that at its first change under version 3. Its re-sends
also carry the reference ID that 0.1.0 would use. A target that has an event with that ID, name and payload
answers with it.

## Test

`Version1RunTest.resendThatVersion1DeliveredWithoutAcknowledgementIsStoredOnce` failed without the fix. The
tester's script exits with 0.

## Cost

One more lookup for such a re-send. A run that version 2 has already changed no longer shows that its dead
letters date from version 1.

**Still open.** Expected to fail: `Version1RunTest.resendThatVersion1DeliveredIsStoredOnceAfterAChangeAtVersion2`.
