# A reverted clock step gave run-to-run sends wrong answers

Found by an independent tester, a model, at ea95f00. Promise: CHILD-2, TIME-4.

Status: fixed

## How it showed

All wall clocks were a day ahead for 4 s. A send to an absent run from that time got no answer, and reached a
run that started later. A receiver that had refused one send for its quota refused all others.

## Cause

The time of a send includes the possible lag. The receiver made a refusal final by waiting for that time, or
by repeating the refusal until then.

## Fix

From version 3, a receiver never waits for a time. It answers at once, and a
[fence](../event-accounting.md#a-refused-child-that-started-anyway) keeps delayed attempts from taking effect. A
send that the fence stops without an answer gets a new stamp and is repeated.

## Test

`DeliveryFenceTest.revertedStepOfTheWallClocksNeitherDelaysNorRefusesSends` fails at version 2. The tester's
script exits with 0.

## Cost

A fenced send takes one more round trip.
