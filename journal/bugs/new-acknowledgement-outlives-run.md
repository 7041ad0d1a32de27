# One acknowledgement also removes a later run's dead letter

Found by an independent tester, a model, at c182902c.

Status: fixed

## Promise

DEAD-5. [The fix for starts and terminations](attempt-outlives-run.md) omits commands on dead letters.

## How it showed

A dead letter kept a run beyond its retention of 20 s. A gateway's connection lost its packets for 2.5 s, so the gateway repeated an
acknowledgement on a new one, and answered 200. The run was purged at once. A send with a start reused the ID, and that run was
terminated with one dead letter. TCP then retransmitted the first attempt. In 2 of 2 runs, it acknowledged the new letter, which
was later purged with its run.

The new run must leave a dead letter with the same sequence within one request timeout. From reading, any retention will do, and
`resume` can reach a new run likewise.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/acknowledgement-outlives-run.py
```

## Control run

`CONTROL=1` loses no packet. The second letter stays listed and keeps its run.

## Cause

The command names only a run ID and a sequence. `Retention.computeExpiryTime` lets the purge follow it at once, while its other
attempts are valid. [Sends](new-refused-send-outlives-run.md) have a similar gap.

## Fix

From version 3, a run outlives an acknowledgement by a minute, or by a shorter run retention. An attempt is valid for half of that.
Attempts of `resume` and of a re-send are valid for half of the retention.

## Test

`DeliveryFenceTest.runOutlivesTheAttemptsOfItsLastAcknowledgement` and a case of `AttemptExpiryTest` failed without the fix.
The script now waits for the later purge before it reuses the ID, and exits with 0.

## Cost

The ID of a run that only dead letters kept is free up to a minute later.
