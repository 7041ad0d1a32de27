# A send that was pending at a correction of time got no answer

Found by an independent tester, a model, at ea95f00. Promise: CHILD-2.

Status: fixed. In 0.4.0, [binding sends to instances](../deliveries-by-instance.md) replaces the rules below, and a receiver that starts during the call may get the event

## How it showed

After a restart with clocks that were corrected by a day, 67 of 100 senders to an absent run got no answer. A
run that started afterwards received their events. A second tester found the same as operator/14.

## Cause

The receiver withheld `run_not_found` until log time had passed the time of the send, which the rewind had
left a day ahead.

## Fix

From version 3, a receiver never waits for a time. It answers at once, and a
[fence](../event-accounting.md#a-refused-child-that-started-anyway) keeps delayed attempts from taking effect.

The fence had replaced the rule that a receiver which starts after the send is not found, so a delayed send
reached such a run. That rule applies again.

## Test

`DeliveryFenceTest.sendThatIsPendingAtARewindIsAnswered` fails at version 2, and
`receiverThatStartsAfterTheSendWasRecordedIsNotFound` without the rule. The `corrected-backup` scenario has
sends pending at a correction. The scripts of core/09 and operator/14 exit with 0.

## Cost

None.

## A receiver that started after the correction got the event

Times from before a correction do not order a send and a start. Each partition now logs the epoch of cluster time when it changes. A send
that preceded a rewind names the epoch that followed, and a run that started in that epoch is not found. The refusal raises the run's
fence, and an event that an earlier attempt stored stays accepted. A new leader logs a due rewind before it delivers anything.

`DeliveryFenceTest.receiverThatStartsAfterARewindIsNotFoundByAnEarlierSend`, whose correction now begins an epoch, shows it. So does
`SendAcrossCorrectionTest` on whole clusters, where 5 of 8 seeds fail without the rule for a new leader. The cost is 10 bytes in the first
entries of an epoch, and about 20 in a partition's metadata.

A comparison of the start with the time of the sender's rewind needs no epoch, but is wrong. A receiver's partition that resumes
later may need no rewind, and its earlier runs would not be found.

**Still open.** The send reaches such a run if the sender's partition needed no rewind, because the correction exceeded its idle time by
at most 1 s, or if the epoch changes again before the delivery. Different epochs alone are no order, since nodes that start together
briefly have two. It was expected to fail: `DeliveryFenceTest.receiverThatStartsAfterACorrectionWithoutARewindIsNotFoundByAnEarlierSend`.
