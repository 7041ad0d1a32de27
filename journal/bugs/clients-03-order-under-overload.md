# Pipelined sends were accepted out of order under overload

Found by an independent tester, a model, at ea95f00. Promise: CLIENT-2, CLIENT-3.

Status: fixed

## How it showed

A client repeated its sends from the first failure, as documented. Up to 19 of 400 mailboxes were out of
order.

## Cause

`SendSequencer` remembered the failure that it saw first, and not that of the earliest send. The repetition of
the earlier sends was refused, and a later one passed.

## Fix

The sequencer keeps the earliest failed send of the run. The change came with e02860d, without a test.

## Test

`SendSequencerTest.repetitionStartsAtAnEarlierSendThatFailedAfterALaterOne` forces the order, and fails with
the change reverted. The tester's script, a race, exited with 0 in 3 of 3 runs.

## Cost

None.
