# `startChild` got no answer for the ID of a closed run

Found by an independent tester, a model, at ea95f00. Promise: CHILD-5.

Status: fixed

## How it showed

A parent waited without an answer if the closed run with the child's ID outlived its closing time plus the
retention, after a re-send or a shorter retention.

## Cause

The receiver deferred starts from two minutes before that time until the purge, so that a delayed attempt
would not find the ID free.

## Fix

From version 3, a receiver never waits for a time. It answers at once, and a
[fence](../event-accounting.md#a-refused-child-that-started-anyway) keeps delayed attempts from taking effect.

## Test

`DeliveryFenceTest.childStartIsAnsweredWhileAClosedRunOutlivesAShortenedRetention` fails at version 2. The
tester's script exits with 0.

## Cost

None.
