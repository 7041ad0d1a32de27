# An event that was read before the upgrade did not become a dead letter

Found by an independent tester, a model, at ea95f00. Promise: DEAD-3.

Status: open beyond the limits of the search, otherwise fixed

## How it showed

A wait took an event on 0.1.0, and the handler failed after the upgrade. The event stayed `read`.

## Cause

Version 1 does not track a run's last read, and the close did not consult the history.

## Fix

When such a run fails, is terminated or continues as new, `Version1Reads` searches its history backwards for
the last event wait or `closeMailbox`, and for the steps since.

One command must not stall its node, so the search ends after 16,384 entries, and takes the last 16 pages of a
`closeMailbox`. Beyond that, the events stay `read`. A complete search would have to continue in purges after
the close, which was not built.

## Test

Three tests of `Version1RunTest` failed without the fix. `readEventIsADeadLetterAfterManyLaterEntries` is
expected to fail. The tester's script exits with 0.

## Cost

Such a close reads the history since the last event wait.
