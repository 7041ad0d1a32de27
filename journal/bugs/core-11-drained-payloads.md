# Payloads that `closeMailbox` returned survived continue-as-new

Found by an independent tester, a model, at ea95f00. Promise: CHILD-8.

Status: fixed

## How it showed

A handler called `closeMailbox` and continued as new. The event kept its payload after the next generation's
first event wait.

## Cause

The deletion of the old history leaves the payloads of the last read to the end of that read, which deleted
only those of a wait.

## Fix

From version 3, continue-as-new records the range of the drained events. Paced purges delete their payloads
once the read has ended.

## Test

`PayloadLifetimeTest.drainedEventsOfAnEarlierGenerationLoseTheirPayloadsAtTheNextEventWait` failed without the
fix. The tester's script exits with 0.

## Cost

None.
