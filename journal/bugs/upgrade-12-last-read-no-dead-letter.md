# An event that was read before the upgrade did not become a dead letter

Found by an independent tester, a model, at ea95f00. Promise: DEAD-3.

Status: fixed

## How it showed

A wait took an event on 0.1.0, and the handler failed after the upgrade. The event stayed `read`.

## Cause

Version 1 does not track a run's last read, and the close did not consult the history.

## Fix

When such a run fails, is terminated or continues as new, `Version1Reads` searches its history backwards for
the last event wait or `closeMailbox`, and for the steps since.

The first fix gave up after 16,384 entries, or 16 pages of a `closeMailbox`. Now one command reads about 4,096
entries and events, or 4 MiB, and stores its position. Purges continue from there. The history stays until they end.

## Test

`Version1RunTest.readEventIsADeadLetterAfterManyLaterEntries`, `readEventOutlivesAGenerationWithManyLaterEntries` and
`everyPageOfALongCloseMailboxHasDeadLetters` failed without the purges. The tester's script exits with 0. With 11 MB of
step results after the read, the event was a dead letter too, with and without a continue-as-new.

## Cost

While purges search, a closed run still shows the events as `read`. A run that has continued as new gets no task, and
shows its earlier history.
