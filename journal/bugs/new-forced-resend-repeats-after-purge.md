# Repeating a forced re-send that ended as unknown delivers it again

Found by an independent tester, a model, at 7e28daf0.

Status: fixed

## Promise

DEAD-7: repeating a re-send that ended unknown gets its answer. docs/http-api.md says to repeat the request after a 503.

## How it showed

`reproductions/forced-resend-repeats-after-purge.py`: two of four nodes pause for 20 s with a run retention of 5 s, while re-sends with
`force` and `startWorkflow` are unanswered. The identical requests then got 202, and 4 dead letters were read by two instances
of their target, in both runs. Both instances had the same idempotency keys.

## Control

With a retention of 5 minutes those requests get `duplicate`.

## Cause

42f8f602 guards a letter whose re-send ended as unknown by `force` alone. The request for an `undecodable` or `unfinished`
letter has that flag already, so its repetition begins a new re-send.

## Fix

If the last re-send ended as unknown, a forced request for the same target gets `dead_letter_resolved`, with a message that says why.

## Test

`DeliveryFenceTest.repeatedForcedResendDoesNotStartItsPurgedTargetAgain` failed without the fix. The script exits with 0.

## Cost

An operator who finds that the target never got the letter must choose another run ID.
