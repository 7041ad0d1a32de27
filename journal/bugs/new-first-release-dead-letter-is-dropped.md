# A re-send of a dead letter from 0.1.0 is accepted and delivers nothing

Found by an independent tester, a model, at bf3837bc.

Status: fixed. From version 4 the case under "What remains" is [refused](../ambiguous-old-data.md)

## Promise

DEAD-8: a re-sent event is never dropped as the duplicate of another run's. DEAD-7: a re-send that the target
refuses leaves a dead letter. P3: a send to a closed run is refused, never accepted and then dropped.

## How it showed

Thirteen runs close on 0.1.0, each with an unread `payment` that has the reference ID `payment-1` and the same
payload. The cluster is upgraded, and an operator re-sends the dead letters. No fault is involved.

```sh
MAILRUN_HOME=$PWD MAILRUN_OLD_HOME=../mailrun-0.1.0 BASE_PORT=21000 \
  journal/reproductions/first-release-dead-letter-is-dropped.py
```

| Target | Closed before the upgrade (2 of 2 runs) | Closed after it (`CONTROL=1`) |
|---|---|---|
| An open run that started after the upgrade, with such a payment of its own | 10 answers of 202, no new event | 10 answers of 202, 10 events |
| Another closed run with such a payment | 202, no new event | 409 `run_closed` |
| The dead letter's own closed run | 202, no new event | 409 `run_closed` |

After each 202 the dead letter is resolved: it leaves the listing, cannot be re-sent again, and its payload is
left to the retention. The last row needs no shared reference ID. It applies to every dead letter from 0.1.0,
for example when an operator re-sends it to its own run with `startWorkflow` in order to start that again.

## Cause

It comes from the fix of [upgrade/09](upgrade-09-resend-stored-twice.md). Every re-send of a run with
`has_version_1_dead_letters` carries `earlier_reference_id`. `Sends.storeEvent` answers `duplicate` if the target
has any event with that ID, name and payload, before it checks whether the target is closed. That event need not
be a re-send: it can be the target's own, or the dead letter itself. `Resends.completeResend` takes every
`duplicate` for an earlier attempt, and acknowledges the letter.

## Fix

The lookup matches only an event that 0.1.0 can have re-sent: one that was accepted after the source had closed, and
before the target's partition reached version 3 or was restored. The partition stores that log time.

## Test

`Version1RunTest.equalEventThatVersion1CannotHaveResentIsNoDuplicate` and `resendToTheClosedRunOfTheDeadLetterIsRefused`
failed without the fix. The tester's script exits with 0.

## What remains

An event with the same reference ID, name and payload that a client sent to the target in that interval still counts as
the re-send. 0.1.0 stored the same bytes in both cases, so no rule can be right in both, and 0.1.0 itself answers `duplicate`.
A re-send with another `referenceId` is delivered. That is the rule of version 3; `AmbiguousResendTest` has the present tests.

The two histories: 0.1.0 re-sends the letter and dies before the acknowledgement, or a client sends an equal event at that
moment. A re-send of 0.1.0 is a query and a plain `SendEvent`, so both put the same command into the target's log, and none
into the source's. A later re-send must store nothing after the first (DEAD-7), and an event after the second (DEAD-8).
