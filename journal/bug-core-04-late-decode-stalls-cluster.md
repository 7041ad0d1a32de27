# One run's late decoding errors stalled the cluster

Found by an independent tester, a model, at ea95f00. Promise: HANDLER-8, P7.

Status: fixed

## How it showed

A handler read 40,000 events of 1,000 bytes, and failed to decode them after they had been sealed. Recording
that took a minute, in which sends to other runs took up to 64 s.

## Cause

Each failure copies its event's payload out of the history, and decoded a whole block of 1 MB for that. A
commit has up to 10,000 failures, and is applied in one turn of the event loop.

## Fix

A commit first decodes each block group once, and keeps only the payloads that it needs. The order of the
failures does not matter, and the stored result is the same at every version.

## Test

`StoreCostTest.decodeFailuresOfSealedEventsReadEachBlockGroupOnce` failed without the fix. The tester's script
exits with 0.

## Cost

None.

**Still open**, without a test. On a busy machine the script once measured a timeout that was 1,139 ms late, against a limit of 1 s.
A commit of 10,000 failures is still applied in one turn. Smaller commits have not been tried.
