# A send overtook one that the full submission queue had refused

Found by an independent tester, a model, at ea95f00. Promise: CLIENT-2, CLIENT-3.

Status: fixed

## How it showed

With the I/O thread 100,000 submissions behind, a send was refused, and the next one to the same run was
accepted.

## Cause

The refusal happened on the caller's thread, so the sequencer never learned of it.

## Fix

The submission queue applies the sequencer's rule to the sends behind one that it refused. The change came
with e02860d.

## Test

`SubmissionQueueTest.sendDoesNotOvertakeOneThatTheFullQueueRefused` fails with the change reverted. The
tester's script exits with 0.

## Cost

None.
