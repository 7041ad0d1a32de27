# The test kit lists no overdue runs

Found by an independent tester, a model, at 6b4c81d0. Promise: KIT-1.

Status: fixed

## How it showed

For a held run whose deadline has passed, `listRuns(RunFilter.ALL.withOverdueWait())` returned the run on a cluster and
nothing in `TestEnvironment`, in 2 of 2 runs. Without the filter (`CONTROL=1`), both list it.

```sh
MAILRUN_HOME=$PWD BASE_PORT=21000 journal/reproductions/test-kit-omits-overdue-runs.py
```

## Cause

`QueryExecution.readListing` sets `overdue_at`, and `LocalPartition.query` does not.

## Fix

Both call `Listings.addTime`.

## Test

`TestEnvironmentTest.heldRunIsListedAsOverdue` failed without the fix.
