# A re-send that was refused took effect later

Found by an independent tester, a model, at ea95f00. Promise: HTTP-4, DEAD-7.

Status: fixed

## How it showed

A gateway's connection stalled. It repeated a re-send on another and answered 404. The first attempt arrived
later, and delivered the event.

## Cause

The client let any final refusal of a re-send settle a lost attempt, although the engine records only the last
token and not every refusal. Commands other than sends had no expiry.

## Fix

Re-sends follow the rule of all commands: only an answer that cannot change settles a lost attempt.
`Operation.resultPending` tracks the answer "in the outbox" apart from that doubt, so a target's refusal
without a fault stays a refusal. Every command now expires at its deadline, which also keeps a delayed
cancellation or termination from reaching a later run with the same ID.

## Test

`ClusterClientTest.refusalOfAResendDoesNotSettleALostAttempt`,
`pendingResendEndsWithTheAnswerOfItsTargetOrAsUnknown` and `everyCommandExpiresAtItsDeadline` failed without
the fix. The tester's script exits with 0.

## Cost

After a lost attempt, a refused re-send is reported as an unknown outcome.

For an attempt that arrives after the purge of its run, see [bug-attempt-outlives-run.md](attempt-outlives-run.md).
