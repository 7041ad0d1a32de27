# Webhooks answered 2xx for events that were not stored

Found by an independent tester, a model, at d1846202 (K9, K28, and a new find). Promise: the brief: never accepted and dropped.

Status: fixed

## How it showed

Without `ignored-types`, a mistyped type got 200 `ignored`. An event whose reference ID another event had used got 200 `duplicate`, whose `conflict` no sender reads. If the element that should start a run was invalid, the later ones got 404 in every retry.

## Cause

The first two were designed so. In the third, the run counted as started before the element was validated.

## Fix

An unlisted type gets 400, and a conflict 409 `reference_conflict`. A provider that renders its body anew for each retry thus gets 409 for an event that is stored. That is noise, whereas the opposite mistake loses a payment, and the node cannot tell the two apart. The start goes with the first valid element.

## Test

`StandardWebhooksTest`: `onlyConfiguredEventsAreIgnoredAndAllAreCounted`, `otherEventWithAKnownReferenceIdGetsNoSuccess`, `invalidElementLeavesTheStartToTheNextOne`.

## Cost

A configuration with `event-types` must list the other types that its sender posts.
