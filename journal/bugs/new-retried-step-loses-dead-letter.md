# An event that fails to decode in a retried step is no dead letter

Found by an independent tester, a model, at e02860d.

Status: fixed

## Promise broken

An event that the handler failed to decode is an `undecodable` dead letter, even while the run is open (DEAD-2;
docs/concepts.md, Dead letters; docs/workflows.md, Waits).

## How it showed

A step calls `payment.payload()`, as in the first example of docs/workflows.md, and the payment is malformed.
The step retries indefinitely, and the event stays `read`. If the step is cancellable and the run is cancelled, the run closes
with an acknowledged payment that was never decoded and is not listed as a dead letter.

The dead letter was also missing, in one run each, if a later attempt succeeded without decoding, and if a parallel
step caught the error while another step retried. Both runs completed.

## Runs

`journal/reproductions/retried-step-loses-dead-letter.py` takes `MAILRUN_HOME`, `BASE_PORT` and `CONTROL=1`.

| Step | Runs | Dead letters of 2 |
|---|---|---|
| Default retries | 2 | 0 |
| One attempt (control) | 2 | 2 |

## Cause

`EventDecoder.decodeInStep` keeps the error in memory, and `ReplayContext.parallel` calls `recordStepErrors` only after
the last round. The backoff between rounds unwinds the handler, or throws `RunCancelledException`, before that.

## Fix

`StepRunner.runSteps` records and replays the markers after each round, once for each event. An earlier SDK could not
replay them there, but a run with a [codec version](upgrade-01-set-order.md) goes to none.

## Test

`StepReplayTest.eventThatARetriedStepCannotDecodeIsADeadLetter` failed without the fix. The script exits with 0.
