# A run with large rounds of at-most-once steps never parks at its quota

Found in the code by a model. Promise: LIMIT-4. It is a regression of [an earlier fix](new-quota-parking-drops-steps.md).

Status: fixed

## How it showed

In a test, a handler executes three rounds of 5,001 parallel at-most-once steps. The second exceeds the quota, but the run completes.

## Cause

The results of one round and the announcements of the next exceed a commit. The first commit is `partial`, and the second has only
announcements, so neither parks the run. A split by size has the same effect.

## Fix

If the trailing announcements do not all fit, `CommitBuffer.drain` begins a commit with them, and does not mark the preceding one as partial.

## Test

`QuotaParkingTest.runParksIfTheAnnouncementsOfEachRoundExceedTheCommitOfTheResults` failed without the fix.
