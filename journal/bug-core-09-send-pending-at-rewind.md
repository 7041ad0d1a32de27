# A send that was pending at a correction of time got no answer

Found by an independent tester, a model, at ea95f00. Promise: CHILD-2.

Status: fixed

## How it showed

After a restart with clocks that were corrected by a day, 67 of 100 senders to an absent run got no answer. A
run that started afterwards received their events. A second tester found the same as operator/14.

## Cause

The receiver withheld `run_not_found` until log time had passed the time of the send, which the rewind had
left a day ahead.

## Fix

From version 3, a receiver never waits for a time. It answers at once, and a
[fence](event-accounting.md#a-refused-child-that-started-anyway) keeps delayed attempts from taking effect.

The fence had replaced the rule that a receiver which starts after the send is not found, so a delayed send
reached such a run. That rule applies again.

## Test

`DeliveryFenceTest.sendThatIsPendingAtARewindIsAnswered` fails at version 2, and
`receiverThatStartsAfterTheSendWasRecordedIsNotFound` without the rule. The `corrected-backup` scenario has
sends pending at a correction. The scripts of core/09 and operator/14 exit with 0.

## Cost

None. Times from before a correction do not order a send and a start. So if the receiver starts between the
correction and the first attempt of such a send, it gets the event, and the sender is told so.

**Still open.** Expected to fail: `DeliveryFenceTest.receiverThatStartsAfterARewindIsNotFoundByAnEarlierSend`.
