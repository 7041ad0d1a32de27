# The rest of a lost group of sends was retried beyond the run retention

Found by the developer, a model, by reading `Operation` at 6b4c81d0. Promise: SEND-6.

Status: fixed

## How it showed

In a unit test only. A request with two sends was lost, and the retry settled the first alone. The second was
retried for its whole timeout of an hour, with a retention of 8 s, so it could reach a later run with that ID too.

## Cause

The next group inherited the doubt as a boolean. An operation in doubt keeps its expiry, and this one had none but its deadline.

## Fix

A send keeps the time at which its doubt began, and the next operation computes its expiry from that time.

## Test

`AttemptExpiryTest.retriesOfTheRestOfALostGroupOfSendsEndWithinTheRetention` failed without the fix.

## Cost

Such a send ends as unknown after half of the retention, like every other.
