# A send that got `run_closed` or `duplicate` is stored after the purge

Found by an independent tester, a model, at c182902c.

Status: fixed

## Promise

SEND-1, SEND-8, CLIENT-5 and HTTP-4. [The fix for sends with a start](new-send-with-start-repeats-after-purge.md) has only the
first half of [the fix for starts](attempt-outlives-run.md).

## How it showed

One connection of a gateway lost its packets for 2.5 s, from 2.3 s before the purge of three closed runs. The gateway repeated three sends on
a new connection. TCP then retransmitted the first attempts. In 3 of 3 runs:

| Send | Answer | After the purge |
|---|---|---|
| With `startWorkflow` and a new reference ID | 409 `run_closed` | It started a new run, with the event |
| With `startWorkflow` and a known reference ID | 200 `duplicate` | It started a new run, with the event again |
| Without a start; a client then reused the run ID | 409 `run_closed` | The new run had the event |

The retention was 40 s, eight times the request timeout. From reading, any retention will do: the send must come within a
request timeout of the purge.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/refused-send-outlives-run.py
```

## Control run

`CONTROL=1` begins the loss 10 s before the purge. The answers are the same, and nothing is stored.

## Cause

Only `Lifecycle.repeatStart` sets `remaining_retention_ms`. `Sends` does not set it for `RUN_CLOSED` or `DUPLICATE`, so
`Operation.mayArriveAfterPurge` is false, and `Idempotency.settlesEarlierAttempt` takes both as final.

## Fix

Every answer of a closed run to a client's send has its remaining retention, and every client's send is valid for half of the
retention. An answer settles a lost attempt only if the run outlives that attempt. Otherwise the client retries.

## Test

`DeliveryFenceTest.clientSendToAClosedRunReportsItsRemainingRetention` and the case `SEND` of `AttemptExpiryTest`, now without
a start, failed without the fix. The tester's script exits with 0.

## Cost

A send that loses an attempt at the end of a run's retention ends as unknown or
counts as made after the purge.
