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

## Test

Three cases of `Version1RunTest` failed without the fix. The tester's script exits with 0.

## Cost

The search is limited to the last 16,384 entries and to the last page of a `closeMailbox`, because one command
must not stall its node.
