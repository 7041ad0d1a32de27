# A bulk command skipped runs that changed between open statuses

Found by an independent tester, a model, at d1846202 (features/10). Promise: BULK-1, READ-2.

Status: fixed

## How it showed

Of 6,000 parents and children, `terminate` left about 700 open and exited with 0.

## Cause

The CLI and the console listed `cancelling`, `running` and `parked` one after the other. A terminated parent moved its child to a status whose listing had ended.

## Fix

One listing with `ListRuns.statuses`, which `RunListing` merges by position. HTTP takes the statuses separated by commas, because a node of 0.4.0 refuses that form.

## Test

`ApiClientTest.bulkCommandListsAllOpenStatusesTogether`, and the random filters of `RunSearchTest`.

## Cost

During the upgrade from 0.4.0, a bulk command that selects several statuses is refused until it names one with `--status`.
