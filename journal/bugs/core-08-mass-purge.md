# The purge of many long runs delayed timeouts

Found by an independent tester, a model, at ea95f00. Promise: WAIT-8, P7.

Status: fixed

## How it showed

When the history retention of 1,500 runs with 1,000 events each ended together, timeouts of another workflow
were up to 3.6 s late on healthy nodes.

## Cause

A purge cost one token, whatever it touched, so 512 of them per partition could precede a timeout in the log.
Sealing was charged, but only after as many jobs had started.

## Fix

A purge costs a further token for every 16 events or entries. Such purges, and those that seal, form a group
of their own. A job that finds it full after loading its run returns to the queue, so about four purges of
long runs are in flight per partition.

## Test

`RetentionServiceTest.fewPurgesOfLongRunsAreInFlight` failed without the fix. The tester's script exits with
0.

## Cost

Long runs are purged more slowly.
