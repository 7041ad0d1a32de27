# A different payload with equal CRCs was no conflict

Found by an independent tester, a model, at ea95f00. Promise: SEND-4, SEND-9.

Status: fixed. From version 4 a purged payload of an earlier release gives [`conflictUnknown`](../ambiguous-old-data.md)

## How it showed

Two payloads of 5 KB with a constructed collision were sent under one reference ID. The second was answered
`conflict: false`. So was a second start.

## Cause

A payload outside the record was compared by its size and two CRCs.

## Fix

From version 3, the digest is 128 bits of SHA-256. A payload that an earlier version stored is compared in
full when its CRCs match.

## Test

Two tests of `PayloadLifetimeTest` failed without the fix. The tester's script exits with 0.

## Cost

Each payload that leaves the record is hashed once, and its digest is 9 bytes longer. A duplicate of an event
that an earlier version stored reads its payload. If that is already deleted, only the CRCs remain to compare.

**That case** is tested by `EarlierEventsTest.conflictWithAPurgedPayloadIsUnknownIfOnlyItsCrcsMatch`.

Neither boolean is always right. Version 2 stores and purges payload X in one history, and the colliding Y in another. A later send of Y
is a conflict only in the first. `IndistinguishableHistoriesTest.purgedPayloadsWithEqualCrcs` shows that both store equal bytes.
