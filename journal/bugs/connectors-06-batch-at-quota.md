# A batch for a run at its quota is logged hundreds of times, and ends with 503

Found by an independent tester, a model, at d1846202 (connectors/06). Promise: each event of a batch gets a single send's answer.

Status: fixed

## How it showed

A batch of 1,000 events for a full run took the whole request timeout, and the nodes wrote up to 560 MiB.

## Cause

The quota also refuses a send that fits only without the earlier sends of its request. The client could not tell that from a final refusal, so each round trip settled one event.

## Fix

The engine marks a refusal that the earlier sends did not cause (`exceeds_quota_alone`), and the client accepts it as final. Comparing sizes in the client needs no field, but is as slow as before for events of falling size.

## Test

`SendTest.quotaRefusalStatesWhetherTheSendWouldFitAlone`, and `SendSequencerTest.batchForARunAtItsQuotaIsRefusedInFewRequests`, whose leader now sets the mark.

## Cost

One field in a result, from version 5.
