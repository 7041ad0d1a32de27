# The order of pipelined sends rested on 100 ms

Found by an independent tester, a model, at d1846202 (clients/03, a regression against 0.3.0; K17). Promise: `SEND_ORDER`.

Status: fixed

## How it showed

Under overload, 2 to 19 of 400 mailboxes were out of order, although both calls lay within 50 ms.

## Cause

A failed send blocked its run for 100 ms, in two tables: one on the callers' side and one on the I/O thread. 0.4.0 extended only
the first until the results were delivered. Once a record had expired, the refusal of a later send became the run's record. The
caller then repeated from its first failure, all sends before the recorded one were refused as "behind" it, and that one passed.
So the pause and the reordering were in different passes, which is why both calls looked close. This is from reading: one run of the
script on 0.4.0, on three cores, did not show the bug.

The project's tests missed it for two reasons. The simulator's `pipelining` scenario never repeated a send, and checked only that stored
events follow the calls. `mailrun verify` stops at its first failure within microseconds, and does not overload its client.

## Fix

One table, `SendOrder`, with call numbers in place of times. The earliest failed call blocks its run until it is repeated.
See [the design](../ordered-sends.md#no-time-limit).

## Test

`SendSequencerTest.newSendsOfASlowCallerNeverOvertakeAFailedOne` and the four tests after it, `SubmissionQueueTest`, and `SlowPipeline` in the
`pipelining` scenario. `SubmissionQueueTest.failureBlocksLaterSendsUntil100MillisecondsAfterItsDelivery` asserted the bug, and was replaced.

## Cost

An application that drops failed asynchronous sends must set `independentSends()`. A successful send now takes one lock less.
