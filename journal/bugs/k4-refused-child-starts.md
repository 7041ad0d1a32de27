# A child started although its parent had recorded a refusal

Found by the simulator, in the `child-reuse` scenario. Promise: CHILD-1.

Status: fixed

## How it showed

An attempt to start a child found an earlier run with that ID. That run was purged, and a delayed attempt then
started the child.

## Cause

Version 2 only deferred starts in the last two minutes of the retention, so a longer delay still had the
fault.

## Fix

From version 3, a receiver never waits for a time. It answers at once, and a
[fence](../event-accounting.md#a-refused-child-that-started-anyway) keeps delayed attempts from taking effect.
Deleting a run raises its partition's fence to the highest stamp that the run answered.

## Test

`DeliveryFenceTest.refusedChildDoesNotStartAfterThePurgeOfTheRunWithItsId` and `purgedChildDoesNotStartAgain`
fail at version 2. The simulator repeats outbox commands after up to 30 s.

## Cost

A child stores nine more bytes.

For a send whose answer is lost until the receiver is purged, see [bug-delivered-send-not-found.md](delivered-send-not-found.md).
