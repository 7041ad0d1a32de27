# A forwarded event or a re-send takes effect twice if its receiver is purged first

Found by an independent tester, a model, at dfe7d841.

Status: fixed

## Promise

CHILD-1, DEAD-6 and DEAD-7. [The fix for run-to-run sends](delivered-send-not-found.md) covers neither delivery.

## How it showed

With a run retention of 5 s, two of four nodes got SIGSTOP for 20 s while their deliveries were unanswered.
The receivers completed and were purged meanwhile.

- In 3 of 4 runs, two or three follow-up runs started again and executed their recorded step a second time.
- In 4 of 4 runs, three delivered dead letters could be re-sent to a second run, and each completed both runs.

The sender's partition must be unavailable for longer than the run retention.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/delivery-repeats-after-purge.py
```

## Control run

`CONTROL=1` sets the retention to 5 minutes. Nothing repeats.

## Cause

From reading: the purge fences the retry of a forward, but `Outbox.completeDelivery` renews the stamp, and the next attempt starts the
follow-up run again. `Resends.completeResend` records `RUN_NOT_FOUND` as a refusal at any age, and renews the stamp of a re-send with
`startWorkflow` likewise. Only `resolveSend` calls `DeliveryFence.mayHaveOutlivedReceiver`.

## Fix

`DeliveryFence.resolveAnswer` turns so late an answer into `UNKNOWN` for every kind of delivery, before a stamp is renewed.
The event stays a dead letter with the cause `unfinished`, so a re-send needs force. A child start had the same mistake: it
started a second instance. It is unknown only if the parent holds an outcome of that run ID, without which no child is purged.

A first version also stopped the remaining forwards. That was needless, since a follow-up run's handler waits for the last one.

## Test

The four tests of `DeliveryFenceTest` for a re-send, a follow-up run and a child whose answer is lost for the whole retention
failed without the fix. The tester's script exits with 0.

## Cost

So late a delivery can end as unknown although no run has stored it.
